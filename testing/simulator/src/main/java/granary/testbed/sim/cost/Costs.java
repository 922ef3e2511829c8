package granary.testbed.sim.cost;

/**
 * What each kind of work costs a processor. {@code journal/simulated-costs.md} says where each figure comes from.
 *
 * @param eventNanos to wake a thread for a timer, a task, a callback or a message
 * @param frameNanos to send a frame, and as much to receive it
 * @param wirePicosPerByte to send a byte, and as much to receive it
 * @param jointCheckNanos the fixed part of checking signatures together
 * @param jointCheckNanosEach the part for each of them
 * @param codePicosPerByte for each byte of a batch that is coded or decoded, with the hashing of all its pieces
 * @param applyNanos for an executor to apply a transfer, end its block and answer its watch
 * @param clientNanos for a client to build a transfer and check its receipt, without the signatures
 * @param upkeepNanosPerMilli what a node uses whatever its load: compilers, collectors and the kernel
 * @param transfersPerSignature one, unless members sign what they have queued together
 * @param startMillis of processor time, from the command that starts a node again until it listens
 */
public record Costs(
        long eventNanos,
        long frameNanos,
        long wirePicosPerByte,
        long signNanos,
        long checkNanos,
        long jointCheckNanos,
        long jointCheckNanosEach,
        long hashPicosPerByte,
        long codePicosPerByte,
        long writeNanos,
        long diskPicosPerByte,
        long applyNanos,
        long clientNanos,
        long upkeepNanosPerMilli,
        int transfersPerSignature,
        long startMillis) {
    public static final Costs SIGNING_EACH = measured(1);
    public static final Costs SIGNING_SHARED = measured(20);

    private static Costs measured(int transfersPerSignature) {
        return new Costs(
                20_000,
                30_000,
                700,
                17_000,
                50_000,
                250_000,
                11_000,
                750,
                5_000,
                100_000,
                1_000,
                6_000,
                30_000,
                50_000,
                transfersPerSignature,
                6_000);
    }

    long ofFrame(int bytes) {
        return frameNanos + bytes * wirePicosPerByte / 1000;
    }

    long ofChecking(long signatures) {
        return Math.min(signatures * checkNanos, jointCheckNanos + signatures * jointCheckNanosEach);
    }
}
