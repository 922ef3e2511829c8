package granary.testbed.liar;

/**
 * How hard flooders work. They share these rates, so that a test measures the ledger and not its own machine.
 *
 * @param transactionBytes of the junk in full batches. Each has a signature of its own for every executor to check
 */
public record Vigour(
        int thinBatchesPerSecond,
        int forgedCertificatesPerSecond,
        int junkPiecesPerSecond,
        long fullBatchMillis,
        int transactionBytes) {
    /** Three times the batch rate that holders allow to all dispersers together, and the bytes of a harvest peak. */
    public static final Vigour REAL = new Vigour(180, 40, 20, 250, 500);

    /** Still over the quota, but fewer bytes: in the simulator one thread does the work of every node. */
    public static final Vigour SIMULATED = new Vigour(80, 5, 5, 5000, 8000);

    public Vigour withTransactionBytes(int bytes) {
        return new Vigour(
                thinBatchesPerSecond, forgedCertificatesPerSecond, junkPiecesPerSecond, fullBatchMillis, bytes);
    }
}
