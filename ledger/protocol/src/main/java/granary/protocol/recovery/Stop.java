package granary.protocol.recovery;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signable;

/**
 * The members' order that executors echo nothing more in an epoch, except an opening block of this round or a later one.
 *
 * @param opening the digest of the block that began the epoch
 */
public record Stop(Hash opening, int round, CommitteeSignatures members) implements Encodable {
    public Stop {
        MalformedException.require(round > 0, "a recovery's rounds begin at 1");
    }

    public static Stop read(LayoutReader in) {
        return new Stop(Hash.read(in), in.i32(), CommitteeSignatures.read(in));
    }

    /** What each member signs. */
    public Signable statement() {
        return new Signable.InRound(Signable.Kind.STOP, round, opening);
    }

    public Stop signedBy(Epoch present, int member, Signer governanceKey) {
        return new Stop(opening, round, members.with(member, governanceKey.sign(present.bytesToSign(statement()))));
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(opening).i32(round).put(members);
    }
}
