package granary.testbed.bench.fault;

import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.testbed.bench.measure.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs faults on time. Each fault has a thread and so has each victim, so that a slow step delays no other node. */
public final class FaultSchedule {
    private final RunClock clock;
    private final Function<FaultTarget, List<NodeId>> aim;
    private final Function<Peer, Faultable> parties;
    private final Consumer<String> progress;
    private final Map<Peer, Victim> victims = new ConcurrentHashMap<>();
    private final List<CompletableFuture<Optional<ExecutedFault>>> runs = new ArrayList<>();
    private final CompletableFuture<Boolean> cutShort = new CompletableFuture<>();

    /** Each future completes once its fault has struck, or never will. */
    private final Map<PlannedFault, CompletableFuture<Void>> planned = new ConcurrentHashMap<>();

    private record Victim(Faultable party, ExecutorService thread) {}

    /** {@code aim} says which nodes a target means at the moment of asking. {@code parties} is asked once for each node or member. */
    public FaultSchedule(
            RunClock clock,
            Function<FaultTarget, List<NodeId>> aim,
            Function<Peer, Faultable> parties,
            Consumer<String> progress) {
        this.clock = clock;
        this.aim = aim;
        this.parties = parties;
        this.progress = progress;
    }

    public synchronized void start(List<PlannedFault> faults) {
        faults.forEach(fault -> planned.put(fault, new CompletableFuture<>()));
        for (PlannedFault fault : faults) {
            CompletableFuture<Void> own = Objects.requireNonNull(planned.get(fault));
            Runnable untilItsEnd = () -> {
                own.complete(null);
                waitUntil(fault.endMillis());
                // A link that recovered for a moment between two steps of a ramp would empty its queues.
                planned.forEach((next, hasStruck) -> {
                    if (fault.rampsInto(next)) {
                        hasStruck.join();
                    }
                });
            };
            runs.add(CompletableFuture.supplyAsync(() -> run(fault, untilItsEnd), Thread::startVirtualThread)
                    .whenComplete((_, _) -> own.complete(null)));
        }
    }

    /** Waits for the planned faults of that kind whose time has come, however late their threads are. */
    public void awaitDue(FaultAction action) {
        long nowMicros = clock.micros();
        planned.forEach((fault, struck) -> {
            if (fault.action().equals(action) && fault.atMillis() * 1000 <= nowMicros) {
                struck.join();
            }
        });
    }

    /** Begins a fault now, whatever its own times, and leaves it to the caller to end it. */
    public synchronized HeldFault hold(PlannedFault held) {
        var fault = new PlannedFault(clock.micros() / 1000, held.action(), held.target(), 0);
        var struck = new CompletableFuture<Void>();
        var released = new CompletableFuture<Void>();
        Runnable untilReleased = () -> {
            struck.complete(null);
            CompletableFuture.anyOf(released, cutShort).join();
        };
        runs.add(CompletableFuture.supplyAsync(() -> run(fault, untilReleased), Thread::startVirtualThread));
        return new HeldFault(struck, released, runs.getLast());
    }

    /** Ends the faults that are still open, drops those that have not begun, and says what was done. */
    public synchronized List<ExecutedFault> finish() {
        cutShort.complete(true);
        CompletableFuture.allOf(runs.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) ->
                        victims.values().forEach(victim -> victim.thread().shutdown()))
                .join();
        return runs.stream().flatMap(run -> run.join().stream()).toList();
    }

    private Optional<ExecutedFault> run(PlannedFault fault, Runnable whileItLasts) {
        if (!waitUntil(fault.atMillis())) {
            return Optional.empty();
        }
        FaultAction action = fault.action();
        List<NodeId> nodes = aim.apply(fault.target());
        var targets = new ArrayList<Peer>(nodes);
        fault.target().members().forEach(member -> targets.add(new ClientId(member, 0)));
        long start = clock.micros();
        long struck;
        long released;
        long end;
        try {
            onEach(targets, party -> party.begin(action));
            struck = clock.micros();
            progress.accept("%.1f s: %s %s".formatted(start / 1e6, action.word(), describe(fault.target(), nodes)));
            whileItLasts.run();
        } finally {
            released = clock.micros();
            onEach(targets, party -> party.end(action));
            end = clock.micros();
        }
        progress.accept("%.1f s: end of %s %s".formatted(end / 1e6, action.word(), fault.target()));
        return Optional.of(new ExecutedFault(fault, nodes, start, struck, released, end));
    }

    /** False if the schedule was cut short first. */
    private boolean waitUntil(long atMillis) {
        long leftMicros = Math.max(0, atMillis * 1000 - clock.micros());
        return !cutShort.copy()
                .completeOnTimeout(false, leftMicros, TimeUnit.MICROSECONDS)
                .join();
    }

    private void onEach(List<Peer> targets, Consumer<Faultable> step) {
        CompletableFuture.allOf(targets.stream()
                        .map(target -> victims.computeIfAbsent(target, this::victim))
                        .map(victim -> CompletableFuture.runAsync(() -> step.accept(victim.party()), victim.thread()))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private Victim victim(Peer target) {
        return new Victim(
                parties.apply(target),
                Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("fault-" + target).daemon().factory()));
    }

    private static String describe(FaultTarget target, List<NodeId> nodes) {
        return target instanceof FaultTarget.Leader
                        || target instanceof FaultTarget.Views
                        || (target instanceof FaultTarget.Range range && range.role() == TargetRole.DISPERSER)
                ? target + " " + nodes
                : target.toString();
    }
}
