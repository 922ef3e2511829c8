package granary.testbed.sim.load;

import granary.protocol.genesis.Capacity;
import granary.protocol.transaction.Transaction;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.load.LoadShape;
import granary.testbed.bench.load.ZipfSampler;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Costs;
import granary.testbed.sim.cost.Hardware;
import java.util.List;

/**
 * Everything that decides a run. One plan gives one report.
 *
 * @param rate real transfers a second, from all members together
 * @param weight how many real transfers each simulated transaction stands for, in its size and its costs
 * @param drainSeconds how long after the load has ended an answer is still waited for
 * @param powerLoss whether {@code kill} cuts the power, which loses what was not synced and closes no connection
 * @param dispersers how many storage nodes disperse for the members. With none, every member uses its own lane
 * @param popularity of the benchmark's accounts, from which each member's share of the rate follows
 */
public record LoadPlan(
        long seed,
        NetworkSize size,
        Hardware hardware,
        Costs costs,
        int rate,
        int seconds,
        int weight,
        int drainSeconds,
        List<PlannedFault> faults,
        boolean powerLoss,
        int dispersers,
        List<LoadShape.Burst> bursts,
        ZipfSampler.Law popularity) {
    public static final int TRANSFER_BYTES = 500;
    public static final int MAX_WEIGHT = Transaction.MAX_BYTES / TRANSFER_BYTES;
    public static final int USUAL_WEIGHT = 1;
    public static final int USUAL_DRAIN_SECONDS = 240;

    public LoadPlan {
        faults = List.copyOf(faults);
        bursts = List.copyOf(bursts);
        if (dispersers < 0) {
            throw new IllegalArgumentException("the number of dispersers cannot be negative");
        }
        if (rate < 1 || seconds < 1 || drainSeconds < 0 || weight < 1 || weight > MAX_WEIGHT) {
            throw new IllegalArgumentException(
                    "the rate and the duration must be positive, and the weight between 1 and " + MAX_WEIGHT);
        }
    }

    /** At full size, with a signature on each transfer and no fault. */
    public static LoadPlan of(Hardware hardware, int rate, int seconds) {
        return new LoadPlan(
                1,
                NetworkSize.FULL,
                hardware,
                Costs.SIGNING_EACH,
                rate,
                seconds,
                USUAL_WEIGHT,
                USUAL_DRAIN_SECONDS,
                List.of(),
                false,
                Capacity.STANDARD_DISPERSERS,
                List.of(),
                ZipfSampler.Law.UNIFORM);
    }

    public LoadPlan withSeed(long other) {
        return new LoadPlan(
                other,
                size,
                hardware,
                costs,
                rate,
                seconds,
                weight,
                drainSeconds,
                faults,
                powerLoss,
                dispersers,
                bursts,
                popularity);
    }

    public LoadPlan withSize(NetworkSize other) {
        return new LoadPlan(
                seed,
                other,
                hardware,
                costs,
                rate,
                seconds,
                weight,
                drainSeconds,
                faults,
                powerLoss,
                dispersers,
                bursts,
                popularity);
    }

    public LoadPlan withWeight(int other) {
        return new LoadPlan(
                seed,
                size,
                hardware,
                costs,
                rate,
                seconds,
                other,
                drainSeconds,
                faults,
                powerLoss,
                dispersers,
                bursts,
                popularity);
    }

    public LoadPlan withDrainSeconds(int other) {
        return new LoadPlan(
                seed,
                size,
                hardware,
                costs,
                rate,
                seconds,
                weight,
                other,
                faults,
                powerLoss,
                dispersers,
                bursts,
                popularity);
    }

    public LoadPlan withFaults(List<PlannedFault> other) {
        return new LoadPlan(
                seed,
                size,
                hardware,
                costs,
                rate,
                seconds,
                weight,
                drainSeconds,
                other,
                powerLoss,
                dispersers,
                bursts,
                popularity);
    }

    public LoadPlan withDispersers(int other) {
        return new LoadPlan(
                seed,
                size,
                hardware,
                costs,
                rate,
                seconds,
                weight,
                drainSeconds,
                faults,
                powerLoss,
                other,
                bursts,
                popularity);
    }

    public LoadPlan withTraffic(ZipfSampler.Law law, LoadShape.Burst... others) {
        return new LoadPlan(
                seed,
                size,
                hardware,
                costs,
                rate,
                seconds,
                weight,
                drainSeconds,
                faults,
                powerLoss,
                dispersers,
                List.of(others),
                law);
    }

    LoadShape shape() {
        return new LoadShape(rate, seconds, bursts, List.of());
    }

    int transactionBytes() {
        return weight * TRANSFER_BYTES;
    }
}
