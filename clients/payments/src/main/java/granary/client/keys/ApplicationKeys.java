package granary.client.keys;

import granary.protocol.codec.Encodable;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.Operation;
import java.util.List;

/** Names the keys and fingerprints of a {@link KeyedPayer}. A change to either would pay old keys again. */
public record ApplicationKeys(PaymentSecret secret) {
    /** A note under this key says that the log has all that the member's own programs paid under release 0.2. */
    public static final PaymentKey IMPORTED = new PaymentKey(0, 3);

    private static final String KIND = "application";

    /** The last 32 bits of the fingerprint of a request with a return, which tell it from those that release 0.5 stored. */
    private static final int WITHOUT_EVIDENCE = 0x52455455;

    public PaymentKey key(String key) {
        return secret.key(KIND, key);
    }

    public Fingerprint request(long origin, List<Operation> operations, String reference) {
        Fingerprint digest = fingerprint(
                origin, operations.stream().map(ApplicationKeys::asked).toList(), reference);
        return operations.stream().anyMatch(Operation.Return.class::isInstance)
                ? new Fingerprint(digest.high(), (digest.low() << Integer.SIZE) | WITHOUT_EVIDENCE)
                : digest;
    }

    /** Whether a stored fingerprint may be one that no later caller can make again. */
    static boolean mayCoverEvidence(Fingerprint stored) {
        return (int) stored.low() != WITHOUT_EVIDENCE;
    }

    /** Returns the fingerprint that release 0.5 stored, which covers the evidence of each return too. */
    Fingerprint requestWithEvidence(long origin, List<Operation> operations, String reference) {
        return fingerprint(origin, operations, reference);
    }

    private Fingerprint fingerprint(long origin, List<? extends Encodable> operations, String reference) {
        return secret.fingerprint(
                KIND,
                out -> out.i64(origin).u8(operations.size()).each(operations).text(reference));
    }

    /** A return's evidence has the newest seal, and so differs from one try to the next. No operation has the tag 0. */
    private static Encodable asked(Operation operation) {
        return operation instanceof Operation.Return back
                ? out -> out.u8(0)
                        .i64(back.from())
                        .i64(back.to())
                        .i64(back.amount())
                        .put(back.payment())
                        .i64(back.sequence())
                : operation;
    }
}
