package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one transaction, as a leaf of its block's results tree. A body has at most one result, ever. A
 * repeated copy, or one ordered outside its window, has none.
 *
 * <p>Every result has one size, on which the stores and the trees rely. So a refused step is written in bits of the key
 * that say nothing: ten of the origin, which by then is known to be an account or a member, and the id's version and variant.
 *
 * @param refusedStep null if no operation refused the transaction, and before version 3
 */
public record Result(
        TransactionKey key, Outcome outcome, @Nullable RefusedStep refusedStep) implements Encodable {
    public static final int BYTES = 8 + 16 + Hash.BYTES + 1;

    /** The bit of the outcome's byte that says that the key holds a step. */
    private static final int HAS_STEP = 128;

    private static final int PARTY_SHIFT = 54;
    private static final long NUMBER_BITS = (1L << 53) - 1;

    /** Shifting by this moves the bit that marks a member's origin to just above an account's number. */
    private static final int MEMBER_SHIFT = 9;

    private static final long MEMBER_BIT = 1L << 62;
    private static final long VERSION_BITS = 0xf000;
    private static final long VARIANT_BITS = 3L << 62;

    public Result {
        MalformedException.require(
                refusedStep == null
                        || (outcome != Outcome.SETTLED && (key.origin() & ~(MEMBER_BIT | NUMBER_BITS)) == 0),
                "only a known origin's refusal has a step");
    }

    public Result(TransactionKey key, Outcome outcome) {
        this(key, outcome, null);
    }

    public static Result read(LayoutReader in) {
        long origin = in.i64();
        long high = in.i64();
        long low = in.i64();
        Hash bodyHash = Hash.read(in);
        int code = in.u8();
        if (code < HAS_STEP) {
            return new Result(new TransactionKey(origin, new TransactionId(high, low), bodyHash), Outcome.ofCode(code));
        }
        var id = new TransactionId((high & ~VERSION_BITS) | 0x7000, (low & ~VARIANT_BITS) | 1L << 63);
        return new Result(
                new TransactionKey((origin << MEMBER_SHIFT & MEMBER_BIT) | (origin & NUMBER_BITS), id, bodyHash),
                Outcome.ofCode(code - HAS_STEP),
                new RefusedStep((int) ((high & VERSION_BITS) >>> 10 | low >>> 62), (int) (origin >>> PARTY_SHIFT)));
    }

    public Hash leaf() {
        return HashDomain.LEAF.hash(this);
    }

    @Override
    public void write(LayoutWriter out) {
        if (refusedStep == null) {
            out.put(key).u8(outcome.code());
            return;
        }
        long step = refusedStep.step();
        long origin = (key.origin() & MEMBER_BIT) >>> MEMBER_SHIFT | (key.origin() & NUMBER_BITS);
        out.i64((long) refusedStep.party() << PARTY_SHIFT | origin)
                .i64((key.id().high() & ~VERSION_BITS) | (step << 10 & VERSION_BITS))
                .i64((key.id().low() & ~VARIANT_BITS) | step << 62)
                .put(key.bodyHash())
                .u8(HAS_STEP + outcome.code());
    }
}
