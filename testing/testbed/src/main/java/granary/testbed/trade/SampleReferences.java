package granary.testbed.trade;

import granary.protocol.transaction.References;
import granary.protocol.transaction.TransactionId;

/** References from the empty one to the longest. Each follows from an id's random bits, so it takes no draw from a seed. */
public final class SampleReferences {
    private SampleReferences() {}

    public static String of(TransactionId id) {
        return switch ((int) (id.low() & 3)) {
            case 0 -> "";
            case 1 -> "Invoice " + (id.low() >>> 2 & 0xffff);
            case 2 -> "€".repeat((int) (id.low() >>> 2 & 31));
            default -> "x".repeat(References.MAX_BYTES - (int) (id.low() >>> 2 & 15));
        };
    }
}
