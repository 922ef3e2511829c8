package granary.testbed.bench.measure;

/** One verified read. If it was not answered, it is done {@link TransferLog#NEVER} and has no height or balance. */
public record ReadRecord(int member, long account, long sentMicros, long doneMicros, long height, long balance) {
    public static ReadRecord unanswered(int member, long account, long sentMicros) {
        return new ReadRecord(member, account, sentMicros, TransferLog.NEVER, 0, 0);
    }

    public boolean isAnswered() {
        return doneMicros != TransferLog.NEVER;
    }

    public long latencyMicros() {
        return isAnswered() ? doneMicros - sentMicros : TransferLog.NEVER;
    }
}
