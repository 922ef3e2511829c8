package granary.protocol.keys;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import java.util.List;

/**
 * A member's claim on some payment keys, which says: none of them was in this log at ledger time {@code sinceMillis}. The
 * transaction runs only if none has been used since, either.
 *
 * @param memberKey the key that signs the claim, which must be the member's
 * @param keys the first is used whatever the outcome. The others, its guards, are used only if the transaction settles
 * @param detail any bytes, which the log keeps for the member's payers
 */
public record Claim(
        int member,
        KeyLog log,
        PublicKey memberKey,
        long sinceMillis,
        List<PaymentKey> keys,
        Fingerprint fingerprint,
        Bytes detail)
        implements Encodable {
    /** A claim is written as a body's last operation, with this tag. */
    public static final int TAG = 11;

    public static final int MAX_KEYS = 8;
    public static final int MAX_DETAIL_BYTES = 96;

    public Claim {
        keys = List.copyOf(keys);
        MalformedException.require(member >>> 16 == 0, "a member's number has two bytes");
        MalformedException.require(!keys.isEmpty() && keys.size() <= MAX_KEYS, "a claim has 1 to 8 keys");
        for (int i = 1; i < keys.size(); i++) {
            MalformedException.require(keys.indexOf(keys.get(i)) == i, "a claim names a key twice");
        }
        MalformedException.require(detail.length() <= MAX_DETAIL_BYTES, "a claim's detail has at most 96 bytes");
    }

    public static Claim read(LayoutReader in) {
        MalformedException.require(in.u8() == TAG, "this is no claim");
        return new Claim(
                in.u16(),
                KeyLog.read(in),
                PublicKey.read(in),
                in.i64(),
                in.each(in.u8(), PaymentKey::read),
                Fingerprint.read(in),
                Bytes.wrap(in.raw(in.u8())));
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(TAG).u16(member).put(log).put(memberKey).i64(sinceMillis);
        out.u8(keys.size()).each(keys).put(fingerprint);
        out.u8(detail.length()).raw(detail.array());
    }
}
