package granary.protocol.keys.log;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionKey;
import java.util.List;

/**
 * One entry of a key log: the keys that a transaction used, and how that transaction ended.
 *
 * @param keys the claim's first key, and its guards too if the transaction settled
 * @param note whether the transaction had a claim and nothing else
 * @param position the index of its result in its block
 * @param timeMillis its block's ledger time
 */
public record KeyUse(
        List<PaymentKey> keys,
        Fingerprint fingerprint,
        Bytes detail,
        boolean note,
        TransactionKey transaction,
        Outcome outcome,
        long height,
        int position,
        long timeMillis)
        implements Encodable {
    /** What follows the detail: the flag, the transaction's key and outcome, and its place and time. */
    private static final int TAIL_BYTES = 1 + Result.BYTES + 8 + 4 + 8;

    public static final int MIN_BYTES = 1 + PaymentKey.BYTES + Fingerprint.BYTES + 1 + TAIL_BYTES;

    public KeyUse {
        keys = List.copyOf(keys);
        MalformedException.require(!keys.isEmpty() && keys.size() <= Claim.MAX_KEYS, "a use has 1 to 8 keys");
        MalformedException.require(detail.length() <= Claim.MAX_DETAIL_BYTES, "a use's detail has at most 96 bytes");
    }

    public static KeyUse read(LayoutReader in) {
        return new KeyUse(
                in.each(in.u8(), PaymentKey::read),
                Fingerprint.read(in),
                Bytes.wrap(in.raw(in.u8())),
                in.flag(),
                TransactionKey.read(in),
                Outcome.ofCode(in.u8()),
                in.i64(),
                in.i32(),
                in.i64());
    }

    /** Passes over an entry, which then has at least {@link #MIN_BYTES}. */
    static void skip(LayoutReader in) {
        int keys = in.u8();
        MalformedException.require(keys > 0, "a use has 1 to 8 keys");
        in.skip(keys * PaymentKey.BYTES + Fingerprint.BYTES);
        in.skip(in.u8() + TAIL_BYTES);
    }

    @Override
    public void write(LayoutWriter out) {
        // Executors do this for every key, so the parts are written by direct calls, which can be inlined.
        out.u8(keys.size());
        for (int i = 0; i < keys.size(); i++) {
            keys.get(i).write(out);
        }
        fingerprint.write(out);
        out.u8(detail.length()).raw(detail.array()).flag(note);
        transaction.write(out);
        out.u8(outcome.code()).i64(height).i32(position).i64(timeMillis);
    }
}
