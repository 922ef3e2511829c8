package granary.testbed.sim.chaos;

import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.execution.archive.Checkpointer;
import granary.execution.catchup.StateSyncClient;
import granary.execution.index.IndexMode;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.Volumes;
import granary.protocol.register.LeafRange;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.Violation;
import granary.testbed.sim.ledger.ClaimWorkload;
import granary.testbed.sim.ledger.ReturnWorkload;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.TradeWorkload;
import granary.testbed.sim.ledger.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * One seed's run: a period of random faults, and then a quiet period in which the ledger must finish all that it was
 * given. It may end in a {@link ForkStorm} or a {@link RestoreStorm}.
 */
public final class ChaosRun {
    /** For each step of the recovery. That is three times the longest in 600 seeds. */
    private static final long RECOVERY_MILLIS = 60_000;

    /** The seeds up to this one are a fixed test of every other fault, whose budget subtle liars would use up. */
    static final long LAST_SEED_WITHOUT_SUBTLE_LIARS = 100;

    /** Every run ends with retries of expired ids. Above the seeds that tests fix, every third storm has them too. */
    static final long FIRST_SEED_WITH_RETRIES_IN_THE_STORM = 120;

    /** Above the seeds that tests fix for other faults, every odd one amends the charter during its storm. */
    static final long FIRST_SEED_WITH_AMENDMENTS = 201;

    /** Above the seeds that tests fix for changes of nodes, amendments change members and observers too. */
    static final long FIRST_SEED_WITH_NEW_MEMBERS = 1001;

    /** Apart from the seeds that tests fix for other faults, three in five have short volumes, and faults in their files. */
    static final long FIRST_SEED_WITH_SHORT_VOLUMES = 301;

    /** Above the seeds that tests fix for other faults, two in seven end in a {@link RestoreStorm}. */
    static final long FIRST_SEED_WITH_RESTORE_STORMS = 2002;

    /** Above all the seeds that tests fix, three in seven have nodes that change between the full and the half pace. */
    static final long FIRST_SEED_WITH_CROWDS = 10_000;

    /** From this seed on, members also use tickets and return payments. The earlier seeds tell the stories that they always did. */
    static final long FIRST_SEED_WITH_RETURNS = 30_000;

    /** From this seed on, one in ten starts a version of the protocol lower, and its first amendment activates the next. */
    static final long FIRST_SEED_WITH_ACTIVATIONS = 40_000;

    /** From this seed on, half of the runs with short volumes prune, and are old enough for that when their storm begins. */
    static final long FIRST_SEED_WITH_PRUNING = 50_000_000;

    /** From this seed on, ledgers run version 4. The earlier seeds keep version 3, and with it their stories. */
    static final long FIRST_SEED_WITH_THE_FOURTH_VERSION = 100_000_000;

    /** The last takes a snapshot at the least excuse. */
    private static final List<ExecutionTuning> TUNINGS = List.of(
            ExecutionTuning.STANDARD,
            ExecutionTuning.SIMULATION,
            new ExecutionTuning(
                    2, 8, new Checkpointer.Period(2, 10), new StateSyncClient.Limits(6, 2_000), IndexMode.KEEP, 3));

    private final long seed;
    private final SizeDistribution sizes;
    private final NetworkSize size;
    private final Simulation ledger;
    private final SimWorld world;
    private final ChaosContext chaos;
    private final Workload workload;

    private final Optional<TradeWorkload> trading;
    private final Optional<ClaimWorkload> claiming;
    private final Optional<ChaosAmendments> amending;
    private final boolean hasSubtleLiars;
    private final boolean hasRetriesInTheStorm;
    private final boolean hasCrowds;
    private final List<Runnable> revivals = new ArrayList<>();

    /** What members do. A seed tells another story with each. */
    public enum WorkloadKind {
        TRANSFERS,
        TRADING,
        /** Trading, and claims on payment keys. */
        EVERYTHING;

        /** False entries are told only if somebody reads from the liar just then, so they are drawn more often. */
        List<Lie> lies() {
            int falseEntries = switch (this) {
                case TRANSFERS -> 0;
                case TRADING -> 1;
                case EVERYTHING -> 6;
            };
            return Stream.of(Lie.values())
                    .flatMap(lie -> Collections.nCopies(lie == Lie.FALSE_ENTRIES ? falseEntries : 1, lie).stream())
                    .toList();
        }
    }

    public ChaosRun(long seed, SizeDistribution sizes) {
        this(seed, sizes, WorkloadKind.EVERYTHING);
    }

    public ChaosRun(long seed, SizeDistribution sizes, WorkloadKind business) {
        this.seed = seed;
        this.sizes = sizes;
        var random = new SplittableRandom(seed);
        long worldSeed = random.nextLong();
        size = sizes.draw(random);
        ledger = new Simulation(
                worldSeed,
                withPruning(
                        withVolumes(genesis(size, seed), seed, business).atVersion(firstVersion(seed, business)), seed),
                TUNINGS.get(random.nextInt(TUNINGS.size())));
        world = ledger.world();
        world.allowWaitsOf(RECOVERY_MILLIS);
        workload = new Workload(ledger);
        chaos = new ChaosContext(ledger, workload, business.lies());
        if (business == WorkloadKind.EVERYTHING) {
            chaos.budget().spendNothingBefore(lastVersion(seed));
        }
        claiming = business == WorkloadKind.EVERYTHING
                ? Optional.of(new ClaimWorkload(ledger, workload))
                : Optional.empty();
        trading = business != WorkloadKind.TRANSFERS
                ? Optional.of(new TradeWorkload(ledger, workload))
                : Optional.empty();
        // The seeds that were kept with plain transfers were found without these liars.
        hasSubtleLiars =
                business != WorkloadKind.TRANSFERS && seed > LAST_SEED_WITHOUT_SUBTLE_LIARS && random.nextInt(3) == 0;
        hasRetriesInTheStorm =
                business == WorkloadKind.EVERYTHING && seed >= FIRST_SEED_WITH_RETRIES_IN_THE_STORM && seed % 3 == 0;
        hasCrowds = business == WorkloadKind.EVERYTHING && seed >= FIRST_SEED_WITH_CROWDS && seed % 7 < 3;
        amending = business == WorkloadKind.EVERYTHING && seed >= FIRST_SEED_WITH_AMENDMENTS && seed % 2 == 1
                ? Optional.of(new ChaosAmendments(
                        chaos,
                        random.split(),
                        seed >= FIRST_SEED_WITH_NEW_MEMBERS,
                        prunes(world.genesis(), seed),
                        lastVersion(seed)))
                : Optional.empty();
    }

    /** The seeds that were kept with less than everything were found under version 2. */
    private static int firstVersion(long seed, WorkloadKind business) {
        boolean activates = seed >= FIRST_SEED_WITH_ACTIVATIONS && seed % 10 == 1;
        return business != WorkloadKind.EVERYTHING ? ProtocolVersions.FIRST : lastVersion(seed) - (activates ? 1 : 0);
    }

    private static int lastVersion(long seed) {
        return seed >= FIRST_SEED_WITH_THE_FOURTH_VERSION ? ProtocolVersions.FOURTH : ProtocolVersions.THIRD;
    }

    /** For adding an observer, or wrapping nodes, before the run. */
    public SimWorld world() {
        return world;
    }

    public RunReport run() {
        return run(true);
    }

    /** A fork takes the place of a seed's {@link RestoreStorm} by a draw that follows the whole storm, so any change to the ledger can move it. */
    RunReport run(boolean mayEndInAFork) {
        Throwable failure = null;
        try {
            rage();
            long savedHeight = recover(breakForGood());
            if (world.random().nextInt(3) == 0 && mayEndInAFork) {
                revivals.forEach(Runnable::run);
                new ForkStorm(chaos, savedHeight, this::saveOneMore).run();
            } else if (seed >= FIRST_SEED_WITH_RESTORE_STORMS && seed % 7 < 2) {
                revivals.forEach(Runnable::run);
                new RestoreStorm(chaos, this::saveOneMore).run(seed % 7 == 1);
            }
        } catch (Violation | RuntimeException e) {
            failure = e;
        }
        return new RunReport(
                seed,
                sizes,
                size,
                world.traceHash(),
                world.events(),
                world.elapsedMillis(),
                chaos.fired(),
                workload.tally(),
                pathsTaken(),
                failure);
    }

    private void rage() {
        RandomGenerator random = world.random();
        world.setConditions(random.nextInt(4) == 0 ? SimConditions.ROUGH : SimConditions.CALM);
        ledger.start();
        workload.start(100 << random.nextInt(3));
        trading.ifPresent(this::beginTrading);
        claiming.ifPresent(payers -> payers.start(100 << random.nextInt(2)));
        if (claiming.isPresent() && seed >= FIRST_SEED_WITH_RETURNS) {
            new ReturnWorkload(ledger, workload).start(200);
        }
        if (prunes(world.genesis(), seed)) {
            world.runFor(2 * world.genesis().timing().idWindowMillis());
        }
        var faults = new ArrayList<>(chaos.someOf(List.of(ChaosFault.values()), random.nextInt(2, 11)));
        if (random.nextInt(3) == 0) {
            // There are as many lies as other mishaps, so they get more than one share.
            faults.addAll(List.of(ChaosFault.LIE, ChaosFault.LIE));
        }
        if (random.nextInt(3) == 0) {
            // Nothing else leads to a snapshot at all often, and snapshots should meet every other mishap.
            faults.add(ChaosFault.STARVED_EXECUTOR);
        }
        long windowMillis = world.genesis().timing().idWindowMillis();
        // A few storms are long enough for one recovery to follow another.
        int length = random.nextInt(12) == 0 ? 4 : 1;
        long chaosMillis = length * (windowMillis + random.nextLong(2_000, windowMillis + 2_000));
        for (int strikes = length * random.nextInt(4, 25); strikes > 0; strikes--) {
            ChaosFault fault = chaos.oneOf(faults);
            chaos.later(random.nextLong(chaosMillis), () -> fault.strike(chaos));
        }
        if (hasSubtleLiars) {
            // They come early, while the layers can still afford them.
            for (SubtleFault fault : chaos.someOf(List.of(SubtleFault.values()), random.nextInt(1, 4))) {
                chaos.later(random.nextLong(chaosMillis / 3), () -> fault.strike(chaos));
            }
        }
        chaos.later(random.nextLong(chaosMillis), () -> ChaosFault.CRASH.strike(chaos));
        if (hasRetriesInTheStorm) {
            for (int bursts = 6 * length; bursts > 0; bursts--) {
                chaos.later(random.nextLong(chaosMillis), workload::retryExpired);
            }
        }
        if (hasCrowds) {
            for (int changes = 8 * length; changes > 0; changes--) {
                chaos.later(random.nextLong(chaosMillis), () -> ProcessFaults.changePace(chaos));
            }
        }
        amending.ifPresent(members -> members.planWithin(chaosMillis));
        if (!world.genesis().volumes().equals(Volumes.STANDARD)) {
            FileFaults.planWithin(chaos, chaosMillis);
        }
        world.runFor(chaosMillis);
    }

    private void beginTrading(TradeWorkload traders) {
        RandomGenerator random = world.random();
        traders.start(100 << random.nextInt(2));
        if (random.nextInt(10) == 0) {
            chaos.later(random.nextLong(world.genesis().timing().idWindowMillis()), traders::hoardAssets);
        }
    }

    /** Returns the nodes that are left sound. Those still recovering count among the broken, yet most must finish. */
    private List<SimNode> breakForGood() {
        world.note("the faults end");
        chaos.end();
        world.setConditions(SimConditions.CALM);
        ledger.start();
        amending.ifPresent(ChaosAmendments::finish);
        var sound = new ArrayList<>(world.nodes());
        for (Layer layer : Layer.values()) {
            List<SimNode> spent = chaos.budget().spentOn(layer);
            int left = chaos.budget().left(layer);
            List<SimNode> others = world.nodes(layer).stream()
                    .filter(node -> !spent.contains(node))
                    .toList();
            var broken = new ArrayList<>(chaos.someOf(others, Math.max(0, left)));
            spent.stream()
                    .filter(_ -> left >= 0 && world.random().nextInt(4) == 0)
                    .forEach(broken::add);
            broken.forEach(this::silence);
            sound.removeIf(node -> broken.contains(node) || !node.isHonest());
        }
        return sound;
    }

    private void silence(SimNode node) {
        world.note(node + " is broken for good");
        switch (world.random().nextInt(3)) {
            case 0 -> node.crash();
            case 1 -> node.pause();
            default -> revivals.add(world.links().isolate(List.of(node))::lift);
        }
        revivals.add(node::resume);
        revivals.add(node::start);
    }

    /** Returns the height of a last transfer. */
    private long recover(List<SimNode> sound) {
        if (world.random().nextInt(3) == 0) {
            chaos.record("power-loss-with-no-node-to-spare", "all sound nodes");
            sound.forEach(SimNode::cutPower);
            sound.forEach(SimNode::start);
        }
        world.runFor(500);
        workload.finish();
        ledger.awaitReady(sound);
        workload.retryOld(6);
        workload.finish();
        Answer.Saved last = saveOneMore();
        trading.ifPresent(TradeWorkload::finishFeeds);
        claiming.ifPresent(ClaimWorkload::finishLogs);
        ledger.read(ledger.clientOf(0), new LeafRange(LeafRange.MAX_LEVEL, 0));
        world.pollUntil(
                () -> sound.stream()
                                .filter(node -> !holdsAll(node, last.height()))
                                .toList() + " to hold all of height " + last.height(),
                () -> sound.stream().allMatch(node -> holdsAll(node, last.height())));
        FileFaults.demandPackedHistory(ledger, sound, last.height());
        workload.retryExpired();
        workload.finish();
        amending.ifPresent(ChaosAmendments::awaitRetirements);
        return last.height();
    }

    /** Liars may hold a transfer up for longer than the shortened window, but not every transfer for ever. */
    private Answer.Saved saveOneMore() {
        long deadlineMillis = world.elapsedMillis() + RECOVERY_MILLIS;
        while (world.elapsedMillis() < deadlineMillis) {
            if (ledger.await(ledger.submit(ledger.transfer(0, 1, 1), Simulation.TIMEOUT_MILLIS))
                    instanceof Answer.Saved saved) {
                return saved;
            }
            chaos.count("expired-in-the-calm");
        }
        throw new Violation("no new transfer was saved after the faults had ended\\n" + world.describeNodes());
    }

    private boolean holdsAll(SimNode node, long height) {
        node.disk().writeBack();
        return node.height() >= height
                && (!node.isIn(Layer.STORAGE) || ledger.checkers().hasHealed(node, height));
    }

    private SortedMap<String, Long> pathsTaken() {
        var paths = new TreeMap<String, Long>();
        for (SimProcess process : world.processes()) {
            String owner = process instanceof SimNode node ? node.id().layer() + ": " : "";
            process.monitor().counts().forEach((name, times) -> paths.merge(owner + name, times, Long::sum));
        }
        return paths;
    }

    /** The last account is so rich that paying it overflows. */
    private static List<Long> openingBalances() {
        var balances = new ArrayList<>(Collections.nCopies(TestGenesis.ACCOUNTS - 1, TestGenesis.OPENING_BALANCE));
        balances.add(Long.MAX_VALUE - TestGenesis.OPENING_BALANCE / 8);
        return balances;
    }

    /** Short volumes have from 4 to 32 blocks. */
    private static TestGenesis withVolumes(TestGenesis keys, long seed, WorkloadKind business) {
        boolean isFixed = seed < FIRST_SEED_WITH_SHORT_VOLUMES
                || (seed >= FIRST_SEED_WITH_NEW_MEMBERS && seed < FIRST_SEED_WITH_NEW_MEMBERS + 100);
        boolean areShort = business == WorkloadKind.EVERYTHING && !isFixed && seed % 5 < 3;
        return areShort ? keys.withVolumeBlocks(4 + Math.floorMod(seed, 29)) : keys;
    }

    /** There are as few archivers as can be, or one more. A ledger of version 2 begins to prune by its first amendment. */
    private static TestGenesis withPruning(TestGenesis keys, long seed) {
        return prunes(keys.genesis(), seed) && keys.genesis().version() >= ProtocolVersions.THIRD
                ? keys.with(Pruning.withFirst(
                        keys.genesis().execution().faults() + 1 + (int) (seed / 20 % 2), (int) (seed % 3)))
                : keys;
    }

    private static boolean prunes(Genesis genesis, long seed) {
        return seed >= FIRST_SEED_WITH_PRUNING && !genesis.volumes().equals(Volumes.STANDARD) && seed / 10 % 2 == 0;
    }

    /** In one run of four the members have so little room that they run out of it, and ended holds are forgotten. */
    private static TestGenesis genesis(NetworkSize size, long seed) {
        var roomy = new TestGenesis(size, TestGenesis.SHORT_TIMING, openingBalances());
        return seed % 4 == 3 ? roomy.with(roomy.genesis().capacity().withLimits(new RecordLimits(24, 2))) : roomy;
    }
}
