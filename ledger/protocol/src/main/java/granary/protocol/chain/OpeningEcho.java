package granary.protocol.chain;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;

/**
 * An executor's signed word that an opening block is in its log. A handover needs n − f of them, so any n − f executors
 * include an honest one that knows of an epoch that has begun.
 *
 * @param round in which the block was proposed. Orderers propose in round 0, and members in later ones
 */
public record OpeningEcho(int round, Hash block) implements Signable {
    /** The echo of a block that the orderers finalized. */
    public static OpeningEcho of(BlockHeader opening) {
        return new OpeningEcho(0, opening.digest());
    }

    public static OpeningEcho read(LayoutReader in) {
        return new OpeningEcho(in.i32(), Hash.read(in));
    }

    public static Signed<OpeningEcho> readSigned(LayoutReader in) {
        return Signed.read(in, OpeningEcho::read);
    }

    @Override
    public Kind statementKind() {
        return Kind.OPENING_ECHO;
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(round).put(block);
    }
}
