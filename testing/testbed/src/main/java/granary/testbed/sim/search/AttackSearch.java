package granary.testbed.sim.search;

import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.sim.load.LoadPlan;
import granary.testbed.sim.load.LoadReport;
import granary.testbed.sim.load.LoadRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Runs attacks on one load, and mutates those that hurt most. With several threads the attacks depend on which runs end
 * first, but each one's figures follow from its faults and the plan alone.
 */
public final class AttackSearch {
    private static final int PARENTS = 6;

    private final LoadPlan plan;
    private final RandomGenerator random;
    private final AttackMutator mutator;
    private final Set<List<PlannedFault>> tried = new HashSet<>();
    private final List<Ranked> ranking = new ArrayList<>();

    public sealed interface Outcome {
        List<PlannedFault> faults();
    }

    public record Measured(List<PlannedFault> faults, LoadReport report) implements Outcome {}

    /** The run broke an invariant, which is a finding too. */
    public record Failed(List<PlannedFault> faults, Throwable cause) implements Outcome {}

    private record Ranked(Attack attack, double worstMillis) {}

    public AttackSearch(LoadPlan plan) {
        this.plan = plan;
        random = new SplittableRandom(plan.seed());
        mutator = new AttackMutator(new LoadRun(plan).world().genesis(), plan, random);
    }

    /** Tells {@code progress} of each run as it ends, on one thread at a time. Runs are abandoned when the time is up. */
    public void run(int threads, BooleanSupplier timeIsUp, Consumer<Outcome> progress) {
        Runnable worker = () -> {
            while (!timeIsUp.getAsBoolean()) {
                Attack attack = next();
                try {
                    add(attack, measure(faultsOf(attack), timeIsUp), progress);
                } catch (CancellationException _) {
                    return;
                }
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, pool))
                    .limit(threads)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    /** One attack in five is new, so that the search does not settle on the first thing that hurts. */
    private synchronized Attack next() {
        Attack attack;
        do {
            attack = ranking.size() < PARENTS || random.nextInt(5) == 0
                    ? mutator.draw()
                    : mutator.mutate(parent(), mate());
        } while (!tried.add(faultsOf(attack)));
        return attack;
    }

    /** The worse an attack, the likelier it is to be chosen. */
    private Attack parent() {
        return ranking.get(random.nextInt(1 + random.nextInt(PARENTS))).attack();
    }

    private Attack mate() {
        return ranking.get(random.nextInt(PARENTS)).attack();
    }

    /** The attack goes on while the last answers are waited for. */
    private List<PlannedFault> faultsOf(Attack attack) {
        return attack.faults((plan.seconds() + plan.drainSeconds()) * 1000L);
    }

    private Outcome measure(List<PlannedFault> faults, BooleanSupplier timeIsUp) {
        try {
            return new Measured(faults, new LoadRun(plan.withFaults(faults)).runUnless(timeIsUp));
        } catch (CancellationException abandoned) {
            throw abandoned;
        } catch (RuntimeException | AssertionError failure) {
            return new Failed(faults, failure);
        }
    }

    private synchronized void add(Attack attack, Outcome outcome, Consumer<Outcome> progress) {
        if (outcome instanceof Measured measured) {
            ranking.add(new Ranked(attack, measured.report().worst().p99Millis()));
            ranking.sort(Comparator.comparingDouble(Ranked::worstMillis).reversed());
        }
        progress.accept(outcome);
    }
}
