package granary.client.keys;

import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.Operation;
import java.util.List;

/** Names the keys and fingerprints of a {@link KeyedPayer}. A change to either would pay old keys again. */
public record ApplicationKeys(PaymentSecret secret) {
    /** A note under this key says that the log has all that the member's own programs paid under release 0.2. */
    public static final PaymentKey IMPORTED = new PaymentKey(0, 3);

    private static final String KIND = "application";

    public PaymentKey key(String key) {
        return secret.key(KIND, key);
    }

    public Fingerprint request(long origin, List<Operation> operations, String reference) {
        return secret.fingerprint(
                KIND,
                out -> out.i64(origin).u8(operations.size()).each(operations).text(reference));
    }
}
