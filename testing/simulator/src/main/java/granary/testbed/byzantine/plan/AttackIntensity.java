package granary.testbed.byzantine.plan;

/**
 * How hard flooders and hoarders work. Flooders share the making of full batches, so that a test measures the ledger and
 * not its own machine.
 *
 * @param thinBatchesPerSecond in each flooder's lane
 * @param phantomsPerSecond acknowledgements of batches that do not exist, from all flooding holders together
 * @param junkPiecesPerSecond to each executor, from all flooding holders together
 * @param fullBatchMillis between two full batches of new junk
 * @param copies how often each of those is dispersed, under a new header each time, which costs the flooder no signing
 * @param hoardedBatches in each hoarder's lane, between two releases
 * @param transactionBytes of the junk in full batches. Each has a signature of its own for every executor to check
 */
public record AttackIntensity(
        int thinBatchesPerSecond,
        int phantomsPerSecond,
        int junkPiecesPerSecond,
        long fullBatchMillis,
        int copies,
        int hoardedBatches,
        int transactionBytes) {
    /** Just over each lane's quotas, with full batches to nearly the whole of the standard capacity. */
    public static final AttackIntensity REAL = new AttackIntensity(15, 40, 20, 250, 16, 66, 500);

    /** Still over the quota, but fewer bytes: in the simulator one thread does the work of every node. */
    public static final AttackIntensity SIMULATED = new AttackIntensity(30, 5, 5, 2500, 2, 6, 8000);

    public AttackIntensity withTransactionBytes(int bytes) {
        return new AttackIntensity(
                thinBatchesPerSecond,
                phantomsPerSecond,
                junkPiecesPerSecond,
                fullBatchMillis,
                copies,
                hoardedBatches,
                bytes);
    }
}
