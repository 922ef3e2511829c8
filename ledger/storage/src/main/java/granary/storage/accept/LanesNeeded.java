package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.genesis.Epoch;

/**
 * Advises clients how many of the shared dispersers to use. Every batch costs each holder, orderer and executor something, however
 * thin it is, so a light load goes in few lanes. The advice rises at once with the load, and falls slowly.
 */
final class LanesNeeded {
    /** One shared disperser is advised for so much weight a second. Larger batches often miss their tick over long links. */
    private static final int WEIGHT_OF_LANE = 2500;

    /** On a crowded machine a lane is advised for this much. At half pace its batches are then nearly full. */
    private static final int WEIGHT_OF_CROWDED_LANE = 4000;

    /** With fewer holders than this a batch costs little, and every member keeps to its own disperser. */
    private static final int LEAST_HOLDERS = 16;

    /** The chain's load is measured over this time. */
    private static final long CHAIN_MILLIS = 1000;

    /** The advice falls only once the load has been lower for this long. */
    private static final long FALL_MILLIS = 5000;

    /** A disperser that is handed two crowded lanes' load over this time advises all lanes, without waiting for the chain to show it. */
    private static final long INTAKE_MILLIS = 200;

    private final int all;
    private final int least;
    private int advised;
    private long neededMillis;
    private long chainFromMillis = Long.MIN_VALUE / 2;
    private long chainWeight;
    private long orderedPerSecond;
    private long intakeFromMillis = Long.MIN_VALUE / 2;
    private long intakeWeight;

    LanesNeeded(Epoch epoch, long nowMillis) {
        all = epoch.dispersers().size();
        least = epoch.storage().size() < LEAST_HOLDERS ? all : Math.min(1, all);
        advised = all;
        neededMillis = nowMillis - FALL_MILLIS;
    }

    int advice() {
        return advised;
    }

    /** The weight that the chain has lately ordered in a second, in all lanes. */
    long orderedPerSecond() {
        return orderedPerSecond;
    }

    /** Whether the chain carries more than one lane's load. */
    boolean isBusy() {
        return orderedPerSecond > WEIGHT_OF_LANE;
    }

    void onFinal(Block block, boolean crowded, long nowMillis) {
        chainWeight += block.batches().stream().mapToInt(BatchHeader::weight).sum();
        long elapsedMillis = block.header().timeMillis() - chainFromMillis;
        if (elapsedMillis >= CHAIN_MILLIS) {
            orderedPerSecond = 1000 * chainWeight / elapsedMillis;
            // A long gap is a stall or this node's start, and says nothing of the load.
            if (elapsedMillis < 2 * CHAIN_MILLIS) {
                need(
                        Math.clamp(
                                Math.ceilDiv(orderedPerSecond, crowded ? WEIGHT_OF_CROWDED_LANE : WEIGHT_OF_LANE),
                                least,
                                all),
                        nowMillis);
            }
            chainFromMillis = block.header().timeMillis();
            chainWeight = 0;
        }
    }

    void onSubmit(int weight, long nowMillis) {
        if (nowMillis - intakeFromMillis >= INTAKE_MILLIS) {
            intakeFromMillis = nowMillis;
            intakeWeight = 0;
        }
        intakeWeight += weight;
        if (intakeWeight > 2 * WEIGHT_OF_CROWDED_LANE * INTAKE_MILLIS / 1000) {
            need(all, nowMillis);
        }
    }

    /** A late ledger orders less than is offered, and lets each lane have only so much waiting. */
    void onBacklog(long nowMillis) {
        need(all, nowMillis);
    }

    private void need(int lanes, long nowMillis) {
        if (lanes >= advised || nowMillis - neededMillis >= FALL_MILLIS) {
            advised = lanes;
            neededMillis = nowMillis;
        }
    }
}
