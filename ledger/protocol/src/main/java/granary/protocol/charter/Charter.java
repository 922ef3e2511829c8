package granary.protocol.charter;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Terms;

/**
 * The whole configuration of one epoch after the first.
 *
 * @param previousOpening the digest of the opening block of the epoch before, or of block 0. So a charter cannot be signed
 *     ahead of its turn, and its signers vouch for all history up to that block
 * @param deadlineMillis the latest time that its opening block may have
 */
public record Charter(Hash network, long epoch, Hash previousOpening, long deadlineMillis, Terms terms)
        implements Encodable {
    /** Views stop at 2⁶⁰, and each epoch has 2⁴⁰. */
    private static final long EPOCHS = 1L << 20;

    public Charter {
        MalformedException.require(epoch > 0 && epoch < EPOCHS, "no charter can be of that epoch");
    }

    public static Charter read(LayoutReader in) {
        return new Charter(Hash.read(in), in.i64(), Hash.read(in), in.i64(), Terms.read(in));
    }

    public Hash hash() {
        return HashDomain.CHARTER.hash(this);
    }

    /** What a governance key signs. */
    public Signable consent() {
        return new Signable.About(Signable.Kind.CHARTER, hash());
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(network).i64(epoch).put(previousOpening).i64(deadlineMillis).put(terms);
    }
}
