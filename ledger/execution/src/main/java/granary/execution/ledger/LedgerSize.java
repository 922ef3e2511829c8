package granary.execution.ledger;

/** What a ledger holds in memory after a block. */
public record LedgerSize(long ids, long keys, long records, long leafBytes) {
    /** A replay begins with no more than the live ledger's records. */
    public LedgerSize withoutWindows() {
        return new LedgerSize(0, 0, records, leafBytes);
    }
}
