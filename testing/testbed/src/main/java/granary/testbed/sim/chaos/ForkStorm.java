package granary.testbed.sim.chaos;

import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.genesis.Layer;
import granary.protocol.recovery.RecoveryPlan;
import granary.testbed.byzantine.ordering.ForkingOrdering;
import granary.testbed.byzantine.ordering.ForkingOrdering.Branch;
import granary.testbed.byzantine.ordering.ForkingOrdering.Growth;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.check.OneChain;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The last act of some chaos runs. Every orderer turns Byzantine, and ordering forks again and again, while nodes crash and
 * as many executors as the layer survives lie or lose their logs. The ledger may halt. The checkers demand that at most one
 * branch is attested and saved, that it keeps its pieces, and that a fork among executors raises the alarm and leaves evidence.
 * The members then replace all orderers by a recovery, and the ledger must go on.
 */
final class ForkStorm {
    private static final long CALM_MILLIS = 5000;

    private static final List<ChaosFault> MISHAPS = List.of(
            ChaosFault.CRASH,
            ChaosFault.CRASH_AFTER_SPEAKING,
            ChaosFault.POWER_LOSS,
            ChaosFault.PAUSE,
            ChaosFault.PARTITION);

    private final ChaosContext chaos;
    private final SimWorld world;
    private final RandomGenerator random;
    private final OneChain chain;
    private final ForkingOrdering ordering;
    private final long savedHeight;
    private final Runnable saveOneMore;
    private final long takeoverHeight;

    /** Takes over ordering. All nodes must be running, and a transfer must have been saved at that height. */
    ForkStorm(ChaosContext chaos, long savedHeight, Runnable saveOneMore) {
        this.saveOneMore = saveOneMore;
        this.chaos = chaos;
        this.savedHeight = savedHeight;
        world = chaos.world();
        random = chaos.random();
        chain = chaos.ledger().checkers().chain();
        ordering = chaos.ledger().takeOverOrdering(Growth.LAWFUL);
        takeoverHeight = chain.tip().height();
    }

    void run() {
        chaos.resume();
        chaos.workload().start(200);
        long stormMillis = 2 * world.genesis().timing().batchLifetimeMillis();
        for (int forks = random.nextInt(1, 4); forks > 0; forks--) {
            chaos.later(random.nextLong(stormMillis / 2), this::fork);
        }
        for (int mishaps = random.nextInt(4); mishaps > 0; mishaps--) {
            chaos.later(random.nextLong(stormMillis), () -> chaos.oneOf(MISHAPS).strike(chaos));
            chaos.later(random.nextLong(stormMillis), () -> showSome(chaos.oneOf(ordering.branches())));
        }
        if (random.nextBoolean()) {
            chaos.conspirators(Layer.EXECUTION).forEach(liar -> AgreeingExecutor.possess(world, liar));
        } else {
            chaos.later(random.nextLong(stormMillis), () -> chaos.spend(Layer.EXECUTION, SimNode::wipe));
        }
        world.runFor(stormMillis);
        chaos.end();
        chaos.workload().stop();
        chaos.ledger().start();
        world.runFor(CALM_MILLIS);
        if (chaos.ledger().checkers().forks().demandAlarm()) {
            chaos.count("fork-among-executors");
        }
        chaos.count(chain.tip().timeMillis() > world.wallMillis() - CALM_MILLIS / 2 ? "fork-outlived" : "fork-halted");
        recover();
    }

    /** The forking orderers go on until they have lost their seats. */
    private void recover() {
        Simulation ledger = chaos.ledger();
        SimAmendment replacement = replacingTheOrderers(ledger).begin();
        var recovery = new SimRecovery(world, 1, replacement.signed());
        RecoveryPlan plan = recovery.demandPlan(true);
        chaos.count(plan.isForced() ? "recovery-forced" : "recovery");
        recovery.enact(plan);
        replacement.leavers().forEach(SimNode::crash);
        chaos.workload().finish();
        saveOneMore.run();
    }

    /** A vacant seat stays so if filling it would give its former owner too many seats. */
    static SimAmendment replacingTheOrderers(Simulation ledger) {
        SimWorld world = ledger.world();
        SimAmendment ofAllSeats = ledger.replacing(world.epoch().ordering().nodes());
        return world.verifier()
                        .charters()
                        .refusal(ofAllSeats.signed(), world.wallMillis())
                        .filter(refusal -> refusal.reason() == AmendmentRefusal.Reason.UNSAFE_LAYER)
                        .isEmpty()
                ? ofAllSeats
                : ledger.replacing(world.epoch().ordering().seated());
    }

    /** One fork in five begins below a saved block, as after a rollback. One in four is dated so far ahead that batches expire. */
    private void fork() {
        Branch from = chaos.oneOf(ordering.branches());
        long tipHeight = from.tip().height();
        long height = savedHeight > 1 && random.nextInt(5) == 0
                ? random.nextLong(1, savedHeight)
                : Math.max(takeoverHeight, tipHeight - random.nextInt(2));
        long leadMillis = random.nextInt(4) == 0 ? 2 * world.genesis().timing().batchLifetimeMillis() : 0;
        int share = random.nextInt(1, 4);
        var growth = new Growth(batch -> batch.id().word0() % share == 0, random.nextInt(1, 3), leadMillis);
        chaos.record("fork", "above block " + height);
        showSome(ordering.fork(from, height, growth));
    }

    private void showSome(Branch branch) {
        for (Layer layer : List.of(Layer.STORAGE, Layer.EXECUTION)) {
            List<SimNode> nodes = world.nodes(layer);
            int most = random.nextBoolean() ? world.epoch().committee(layer).faults() : nodes.size();
            chaos.someOf(nodes, random.nextInt(most + 1)).forEach(node -> ordering.show(node.id(), branch));
        }
    }
}
