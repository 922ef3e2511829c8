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
 * @param charges what the transaction adds to the member's daily counters. The log does not keep them
 */
public record Claim(
        int member,
        KeyLog log,
        PublicKey memberKey,
        long sinceMillis,
        List<PaymentKey> keys,
        Fingerprint fingerprint,
        Bytes detail,
        List<Charge> charges)
        implements Encodable {
    /** A claim is written as a body's last operation, with this tag. */
    public static final int TAG = 11;

    public static final int MAX_KEYS = 8;
    public static final int MAX_DETAIL_BYTES = 96;
    public static final int MAX_CHARGES = 8;

    /** One byte counts the keys in its low bits and the charges above them, so a claim pays nothing for having none. */
    private static final int KEY_COUNT_BITS = 4;

    public Claim {
        keys = List.copyOf(keys);
        charges = List.copyOf(charges);
        MalformedException.require(member >>> 16 == 0, "a member's number has two bytes");
        MalformedException.require(!keys.isEmpty() && keys.size() <= MAX_KEYS, "a claim has 1 to 8 keys");
        for (int i = 1; i < keys.size(); i++) {
            MalformedException.require(keys.indexOf(keys.get(i)) == i, "a claim names a key twice");
        }
        MalformedException.require(detail.length() <= MAX_DETAIL_BYTES, "a claim's detail has at most 96 bytes");
        MalformedException.require(charges.size() <= MAX_CHARGES, "a claim has at most 8 charges");
    }

    /** Creates a claim with no charges. */
    public Claim(
            int member,
            KeyLog log,
            PublicKey memberKey,
            long sinceMillis,
            List<PaymentKey> keys,
            Fingerprint fingerprint,
            Bytes detail) {
        this(member, log, memberKey, sinceMillis, keys, fingerprint, detail, List.of());
    }

    public static Claim read(LayoutReader in) {
        MalformedException.require(in.u8() == TAG, "this is no claim");
        int member = in.u16();
        KeyLog log = KeyLog.read(in);
        PublicKey memberKey = PublicKey.read(in);
        long sinceMillis = in.i64();
        int counts = in.u8();
        int charges = counts >> KEY_COUNT_BITS;
        return new Claim(
                member,
                log,
                memberKey,
                sinceMillis,
                in.each(counts - (charges << KEY_COUNT_BITS), PaymentKey::read),
                Fingerprint.read(in),
                Bytes.wrap(in.raw(in.u8())),
                charges == 0 ? List.of() : in.each(charges, Charge::read));
    }

    public Claim withCharges(List<Charge> others) {
        return others.isEmpty() && charges.isEmpty()
                ? this
                : new Claim(member, log, memberKey, sinceMillis, keys, fingerprint, detail, others);
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(TAG).u16(member).put(log).put(memberKey).i64(sinceMillis);
        out.u8(charges.size() << KEY_COUNT_BITS | keys.size()).each(keys).put(fingerprint);
        out.u8(detail.length()).raw(detail.array());
        if (!charges.isEmpty()) {
            out.each(charges);
        }
    }
}
