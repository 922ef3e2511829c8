package granary.testbed.sim.cost;

import granary.protocol.batch.BatchCode;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Genesis;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds up the cost of the job that is running. Work outside any job, such as a checker's, is free. */
public final class WorkMeter {
    /** An executor counts a transaction when it applies it, and again when it ends the block. Each takes half the time. */
    private static final Set<String> APPLIED = Set.of("transactions_applied", "results");

    private final Costs costs;
    private final int weight;
    private @Nullable Bill open;

    /** What a job cost, and what is to happen once that time has passed. */
    static final class Bill {
        final List<Runnable> effects = new ArrayList<>();
        long nanos;
    }

    /** Each simulated transaction costs as much as {@code weight} real transfers. */
    public WorkMeter(Costs costs, int weight) {
        this.costs = costs;
        this.weight = weight;
    }

    /** The same scheme, charging for what it makes and checks. */
    public SignatureScheme metering(SignatureScheme scheme) {
        return new MeteredSignatures(scheme, this);
    }

    public BatchCode meteredCode(Genesis genesis) {
        return new MeteredBatchCode(genesis, this);
    }

    /** Runs the effect when the running job's time has passed, or at once if there is no job. */
    public void afterJob(Runnable effect) {
        if (open == null) {
            effect.run();
        } else {
            open.effects.add(effect);
        }
    }

    public void counted(String figure, long amount) {
        if (APPLIED.contains(figure)) {
            charge(amount * weight * costs.applyNanos() / 2);
        }
    }

    /** Half of a client's work on a transaction comes when it is sent, and half when it is answered. */
    public void sentOrAnswered() {
        charge(weight * costs.clientNanos() / 2);
    }

    Costs costs() {
        return costs;
    }

    int weight() {
        return weight;
    }

    void charge(long nanos) {
        if (open != null) {
            open.nanos += nanos;
        }
    }

    Bill measure(Runnable job) {
        Bill outer = open;
        var bill = new Bill();
        open = bill;
        try {
            job.run();
        } finally {
            open = outer;
        }
        return bill;
    }
}
