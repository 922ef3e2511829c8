package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Timing;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** A transaction's id, which is a UUIDv7: 48 bits of Unix milliseconds, then random bits. */
public record TransactionId(long high, long low) implements Encodable, Comparable<TransactionId> {
    public TransactionId {
        MalformedException.require((high >>> 12 & 0xf) == 7 && low >>> 62 == 2, "an id must be a UUIDv7");
    }

    public static TransactionId at(long timeMillis, RandomGenerator random) {
        return new TransactionId(
                timeMillis << 16 | 0x7000 | random.nextInt(0x1000), random.nextLong() >>> 2 | 1L << 63);
    }

    public static TransactionId parse(String text) {
        MalformedException.require(
                text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"), "an id must be a UUIDv7");
        UUID uuid = UUID.fromString(text);
        return new TransactionId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
    }

    public static TransactionId read(LayoutReader in) {
        return new TransactionId(in.i64(), in.i64());
    }

    public long timeMillis() {
        return high >>> 16;
    }

    /** Returns the id with the same random bits at another time. */
    public TransactionId withTime(long timeMillis) {
        return new TransactionId(timeMillis << 16 | (high & 0xffff), low);
    }

    /** The first ledger time at which this id may run. */
    public long opensMillis(Timing timing) {
        return timeMillis() - timing.idSkewMillis();
    }

    /** The last ledger time at which this id may run. Until ledger time is past it, the id must be remembered. */
    public long closesMillis(Timing timing) {
        return timeMillis() + timing.idWindowMillis();
    }

    public boolean mayRunAt(long ledgerMillis, Timing timing) {
        return ledgerMillis >= opensMillis(timing) && ledgerMillis <= closesMillis(timing);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(high).i64(low);
    }

    @Override
    public int compareTo(TransactionId other) {
        int byHigh = Long.compareUnsigned(high, other.high);
        return byHigh != 0 ? byHigh : Long.compareUnsigned(low, other.low);
    }

    @Override
    public String toString() {
        return new UUID(high, low).toString();
    }
}
