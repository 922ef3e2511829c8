package granary.testbed.history.verdict;

/** One thing in the record that a ledger which kept its promises could not have produced. */
public record HistoryViolation(Promise promise, String detail) {
    @Override
    public String toString() {
        return promise + ": " + detail;
    }
}
