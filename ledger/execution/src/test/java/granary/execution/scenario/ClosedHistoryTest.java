package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.chain.ClosedLog;
import granary.execution.chain.LogTable;
import granary.execution.index.store.IndexTable;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Volumes;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Writes;
import granary.protocol.rows.RowLayout;
import granary.protocol.rows.TieredDisk;
import granary.protocol.salvage.SalvagedBlocks;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testkit.Slow;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Slow(seconds = 105)
class ClosedHistoryTest {
    private static final int VOLUME_BLOCKS = 8;
    private static final int KEYS_FOR_A_FILE = KeyLogPage.ENTRIES + 1;
    private static final int RECORDS = 5;
    private static final int RESULTS = 6;
    private static final int SUBTREES = 8;

    @Test
    void closedVolumesLeaveTheDatabaseAndAreStillServed() {
        var aged = new AgedLayer(VOLUME_BLOCKS, KEYS_FOR_A_FILE);
        aged.world.runFor(40_000);

        for (int table : List.of(RECORDS, RESULTS, 7, 22, 23, 33, 34)) {
            assertThat(RowLayout.numberIn(aged.earlyKey(table), 0))
                    .as("the lowest height in table %d", table)
                    .isGreaterThan(aged.node.height() - 90);
        }
        assertThat(AgedLayer.listed(aged.node, "ids")).isNotEmpty();
        assertThat(AgedLayer.listed(aged.node, "keys")).hasSize(1);
        assertThat(aged.layer.inquirer(2).rootsOf(aged.node).subList(0, 100))
                .map(root -> root.statement().height())
                .isEqualTo(LongStream.rangeClosed(1, 100).boxed().toList());
        aged.assertHoldsEverything(aged.node);

        aged.node.wipe();
        aged.assertHoldsEverything(aged.node);
        assertThat(aged.layer.executors()).allMatch(node -> node.monitor().metric("history.files_damaged") == 0);
    }

    /** F18. Nobody reads the file, so only the scrubber can find the damage. */
    @ParameterizedTest
    @ValueSource(strings = {"chain", "results", "entries", "ids", "keys", "attestations"})
    void aBadSectorOrAMissingFileCostsTheRepairOfThatFileAlone(String kind) {
        var aged = new AgedLayer(VOLUME_BLOCKS, kind.equals("keys") ? KEYS_FOR_A_FILE : 3);
        Name file = aged.awaitFile(kind);
        SimFiles files = aged.node.disk().files();
        List<Runnable> faults = List.of(() -> files.rot(file, 0), () -> files.rot(file, -1), () -> files.remove(file));

        for (int done = 0; done < faults.size(); done++) {
            faults.get(done).run();
            aged.awaitMetric(aged.node, "history.files_repaired", done + 1);

            assertThat(files.hasRot()).isFalse();
            assertThat(files.durable()).containsKey(file);
            aged.assertHoldsEverything(aged.node);
        }
        assertThat(aged.node.monitor().metric("history.files_damaged")).isEqualTo(faults.size());
        assertThat(aged.node.monitor().metric("snapshot.adopted")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"results", "ids", "keys"})
    void aClientThatMeetsTheDamageFirstWaitsAndGetsTheTrueAnswer(String kind) {
        var aged = new AgedLayer(VOLUME_BLOCKS, kind.equals("keys") ? KEYS_FOR_A_FILE : 3);
        Name file = aged.awaitFile(kind);
        aged.world.runFor(3000);
        aged.node.restart();
        aged.layer.awaitReady();

        aged.node.disk().files().rot(file, -1);

        aged.assertAnswersForTheEarlyBlocks(aged.node);
        aged.awaitMetric(aged.node, "history.files_repaired", 1);
    }

    /** F18. */
    @Test
    void aRefillThatMeetsDamageOnEveryPeerMakesNoneOfThemLoseItsDatabase() {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        aged.world.runFor(40_000);
        for (int peer = 1; peer < 4; peer++) {
            for (String kind : List.of("chain", "results", "entries")) {
                aged.layer.executor(peer).disk().files().rot(new Name(kind, peer), -1);
            }
        }

        aged.node.wipe();

        for (SimNode peer : aged.layer.executors().subList(1, 4)) {
            aged.awaitMetric(peer, "history.files_repaired", 3);
            assertThat(peer.monitor().metric("snapshot.adopted")).isZero();
        }
        aged.layer.executors().forEach(aged::assertHoldsEverything);
    }

    @Test
    void theLossOfEveryFileShowsInTheStatusAcrossARestartWithATimeToFinish() {
        var aged = new AgedLayer(VOLUME_BLOCKS, KEYS_FOR_A_FILE);
        aged.world.runFor(40_000);
        SimNetwork.Rule alone = aged.layer.partLedgers(
                List.of(aged.node), aged.layer.executors().subList(1, 4));

        List.copyOf(aged.node.disk().files().durable().keySet())
                .forEach(aged.node.disk().files()::remove);
        aged.layer.awaitState(aged.node, NodeStatus.State.REFILLING);
        aged.world.runFor(2000);
        aged.node.restart();

        assertThat(aged.world.reaches(aged.node::isReady, 5000)).isFalse();
        assertThat(aged.node.height()).isGreaterThan(aged.layer.chain.tip().height() - 5);
        assertThat(aged.node.status().detail()).contains("it is repairing", "results ");
        alone.lift();
        aged.world.runUntil(
                () -> aged.node.status().detail().matches(".*lacks \\d+ files of history, about \\d+ \\w+ to go"));
        aged.assertHoldsEverything(aged.node);
        assertThat(aged.node.monitor().metric("snapshot.adopted")).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aPowerCutAtAnyStepOfFilingOrRepairLosesNothing(SimFiles.Step step) {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        aged.awaitFile("ids");
        SimFiles files = aged.node.disk().files();

        for (String kind : List.of("chain", "results", "entries", "ids")) {
            files.rot(aged.awaitFile(kind), 0);
            for (int cut = 0; cut < 4; cut++) {
                files.crashAt(step);
                aged.world.runUntil(() -> !aged.node.isUp());
                aged.node.start();
                aged.world.runFor(aged.world.random().nextInt(2500));
            }
        }

        aged.world.pollUntil(() -> "the repairs", () -> !files.hasRot());
        aged.assertHoldsEverything(aged.node);
    }

    /** B3330. Another run with the same keys stands for a branch that a recovery gave up. */
    @ParameterizedTest
    @ValueSource(strings = {"chain", "results", "entries", "ids"})
    void aFileOfAnotherBranchThatIsRestoredWithoutItsDatabaseIsReplaced(String kind) {
        var givenUp = new AgedLayer(VOLUME_BLOCKS, 5);
        Name file = givenUp.awaitFile(kind);
        SimFiles.Contents stale = givenUp.node.disk().files().durable().get(file);
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        assertThat(aged.awaitFile(kind)).isEqualTo(file);
        aged.node.disk().writeBack();
        aged.node.crash();

        aged.node.disk().files().tamper(file, stale.bytes().array());
        aged.node.start();

        aged.awaitMetric(aged.node, "history.files_repaired", 1);
        assertThat(aged.node.disk().files().durable().get(file)).isNotEqualTo(stale);
        aged.assertHoldsEverything(aged.node);
    }

    /** B1182. The file's checksums hold, and nobody asks for its ids. */
    @Test
    void theScrubberFindsAFileOfAnotherNode() {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        Name file = aged.awaitFile("ids");
        SimFiles.Contents foreign =
                aged.layer.executor(1).disk().files().durable().get(file);

        aged.node.disk().files().tamper(file, foreign.bytes().array());

        aged.awaitMetric(aged.node, "history.files_repaired", 1);
        aged.assertHoldsEverything(aged.node);
    }

    @ParameterizedTest
    @ValueSource(strings = {"results", "entries", "keys", "results entries ids keys attestations checkpoints"})
    void filesThatEveryExecutorHasLostAreComputedAgain(String kinds) {
        var aged = new AgedLayer(VOLUME_BLOCKS, kinds.contains("keys") ? KEYS_FOR_A_FILE : 3);
        aged.world.runFor(40_000);

        for (SimNode executor : aged.layer.executors()) {
            SimFiles files = executor.disk().files();
            List.copyOf(files.durable().keySet()).stream()
                    .filter(name -> kinds.contains(name.kind()))
                    .forEach(files::remove);
            executor.restart();
        }

        aged.awaitMetric(aged.node, "history.files_repaired", 1);
        aged.layer.executors().forEach(aged::assertHoldsEverything);
    }

    @Test
    void keysThatEveryExecutorHasLostComeBackOnceOneOfThemIsWiped() {
        var aged = new AgedLayer(VOLUME_BLOCKS, KEYS_FOR_A_FILE);
        Name file = aged.awaitFile("keys");
        aged.world.runFor(40_000);
        for (SimNode executor : aged.layer.executors()) {
            executor.disk().files().remove(file);
            executor.restart();
        }
        aged.world.runFor(3000);

        aged.node.wipe();

        aged.layer.executors().forEach(aged::assertHoldsEverything);
    }

    @Test
    void aDraftThatTheDeviceToreIsNeverPublished() {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        for (int torn = 0; torn < 12; torn++) {
            aged.node.disk().files().tearNextDraft();
            assertThat(aged.world.reaches(aged.node.disk().files()::hasRot, 2000))
                    .isFalse();
        }

        aged.awaitFile("ids");
        aged.assertHoldsEverything(aged.node);
    }

    @ParameterizedTest
    @CsvSource({"old, old", "old, new", "new, old", "none, new"})
    void theDatabaseAndTheFilesMayBeRolledBackTogetherOrApart(String database, String files) {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        aged.awaitFile("ids");
        SimDisk.Copy old = aged.node.disk().copy();
        // The id index has another seed after this.
        aged.node.wipe();
        aged.world.runFor(30_000);
        Map<String, SimDisk.Copy> copies =
                Map.of("old", old, "new", aged.node.disk().copy(), "none", SimDisk.Copy.EMPTY);

        aged.node.rollBack(new SimDisk.Copy(
                copies.get(database).entries(), copies.get(files).files()));

        aged.layer.awaitReady();
        aged.assertAnswersForTheEarlyBlocks(aged.node);
        aged.assertHoldsEverything(aged.node);
    }

    /** F19. The files that outlived the database already take most of the disk. */
    @Test
    void aRefillOnANearlyFullDiskWaitsForFiling() {
        var aged = new AgedLayer(2, 3);
        aged.layer.setLoad(0);
        aged.world.runFor(400_000);
        aged.node.disk().files().setRoom(1 << 20);
        aged.world.links().delay(envelope -> envelope.carries(ExecutionMessage.Chunk.class) ? 400 : 0);
        var most = new AtomicInteger();

        aged.node.rollBack(aged.node.disk().copy().onlyFiles());
        aged.world.pollUntil(() -> "the refill", () -> {
            most.accumulateAndGet(
                    aged.node
                            .disk()
                            .inspect()
                            .scan(new byte[] {RECORDS}, new byte[] {RESULTS}, 10_000)
                            .size(),
                    Math::max);
            return aged.node.isReady();
        });

        assertThat(most)
                .as("the most of 2,000 records that were in the database")
                .hasValueLessThan(800);
    }

    /** Without room for files, history piles up in the database as it did before there were any. */
    @ParameterizedTest
    @ValueSource(ints = {RESULTS, 22, 34})
    void damageThatConversionMeetsInTheDatabaseCostsOnlyThoseBlocks(int table) {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        aged.node.disk().files().setRoom(0);
        aged.world.runFor(30_000);
        assertThat(aged.node.disk().files().durable()).isEmpty();

        aged.node.disk().rot(aged.earlyKey(table));
        aged.node.disk().files().setRoom(Long.MAX_VALUE);

        aged.awaitMetric(aged.node, "history.files_repaired", 1);
        aged.assertHoldsEverything(aged.node);
        assertThat(aged.node.monitor().metric("snapshot.adopted")).isZero();
    }

    @Test
    void falseRowsWithSoundChecksumsRaiseAnAlarmAndAreKept() {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        aged.world.runFor(1000);
        byte[] key = aged.earlyKey(RESULTS);
        byte[] altered = aged.node.disk().inspect().get(key);
        altered[0] ^= 1;
        aged.node.markFaulty();

        aged.node.disk().tamper(new Writes().put(key, altered));
        aged.world.runFor(25_000);

        assertThat(aged.node.monitor().metric("alarm.wrong_file")).isPositive();
        assertThat(aged.node.disk().durableValue(key)).isEqualTo(altered);
        assertThat(AgedLayer.listed(aged.node, "results"))
                .isNotEmpty()
                .noneMatch(
                        name -> name.number() == aged.world.genesis().volumes().of(aged.earlyHeight));
    }

    /** B2355. Release 0.2.0 could leave such an index. Another run of the network stands for the branch that was given up. */
    @ParameterizedTest
    @CsvSource({"1, 1", "0, 1", "1, 0"})
    void anIndexOfABlockThatWasGivenUpIsNoticed(int givenUpTransfers, int trueTransfers) {
        var other = new AgedLayer(64, 3);
        var aged = new AgedLayer(64, 3);
        for (AgedLayer run : List.of(other, aged)) {
            run.layer.setLoad(0);
            if ((run == other ? givenUpTransfers : trueTransfers) > 0) {
                run.layer.order(run.layer.transfer(3, 4, run == other ? 1 : 2));
            }
            run.world.runUntil(() -> run.node.height() >= 12);
            run.node.disk().writeBack();
            run.node.crash();
        }
        byte[] from = IndexTable.SLICE.key();
        byte[] until = IndexTable.BY_BUCKET.key();
        Writes index = new Writes().deleteRange(from, until);
        other.node
                .disk()
                .inspect()
                .scan(from, until, Integer.MAX_VALUE)
                .forEach(row -> index.put(row.key().array(), row.value().array()));
        aged.node.markFaulty();
        aged.node.disk().tamper(index);

        aged.node.start();
        aged.layer.setLoad(3);
        aged.world.runFor(30_000);

        assertThat(aged.node.monitor().metric(givenUpTransfers > 0 ? "alarm.wrong_file" : "history.files_damaged"))
                .isPositive();
    }

    /** B1184. */
    @Test
    void aDamagedLogIsFilledFromItsOwnSalvagedBlocks() {
        var aged = new AgedLayer(Volumes.STANDARD.blocks(), 3);
        aged.layer.setLoad(0);
        aged.world.runFor(400_000);
        SimNetwork.Rule noAncestors =
                aged.world.links().drop(envelope -> envelope.carries(ChainMessage.Ancestors.class));

        aged.node.disk().rot(aged.earlyKey(RESULTS));

        var lastHeight = new AtomicLong();
        aged.world.runUntil(
                () -> {
                    lastHeight.accumulateAndGet(aged.node.height(), Math::max);
                    return !aged.node.disk().hasRot();
                },
                130_000);
        assertThat(SalvagedBlocks.areOn(aged.node.disk().inspect())).isTrue();
        // Its peers give it no block that it had run, and only those that have become final since.
        noAncestors.lift();
        aged.world.links().rewrite(sent -> switch (sent.message()) {
            case ChainMessage.AncestorsRequest(long from, long through) ->
                through <= lastHeight.get()
                        ? null
                        : new ChainMessage.AncestorsRequest(Math.max(from, lastHeight.get() + 1), through);
            case ChainMessage.Ancestors(var segment)
            when segment.blocks().getFirst().height() <= lastHeight.get() -> null;
            default -> sent.message();
        });
        aged.world.runUntil(aged.node::isUp);
        aged.assertHoldsEverything(aged.node);
    }

    /** F18. */
    @Test
    void theScrubberFindsDamageInTheLiveDatabaseThatNobodyReads() {
        var aged = new AgedLayer(Volumes.STANDARD.blocks(), 3);
        aged.layer.setLoad(0);
        aged.world.runFor(1000);

        aged.node.disk().rot(aged.earlyKey(RESULTS));

        aged.world.runUntil(() -> !aged.node.disk().hasRot(), 130_000);
        aged.world.runUntil(aged.node::isUp);
        aged.assertHoldsEverything(aged.node);
    }

    /** B2061. No peer has the attestations. */
    @ParameterizedTest
    @ValueSource(strings = {"attestations", "chain", "results"})
    void aFileThatCannotBeOpenedIsKept(String kind) {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        Name file = aged.awaitFile(kind);
        SimFiles files = aged.node.disk().files();
        SimFiles.Contents before = files.durable().get(file);

        // A crash that lost the listing would leave the rows in the database, and the file needless.
        aged.node.disk().writeBack();
        files.setAvailable(file, false);
        aged.node.restart();
        aged.world.runFor(30_000);

        assertThat(files.durable().get(file)).isSameAs(before);
        assertThat(aged.node.isReady()).isEqualTo(kind.equals("attestations"));
        files.setAvailable(file, true);
        aged.assertHoldsEverything(aged.node);
        assertThat(files.durable()).containsEntry(file, before);
    }

    /** B2062. */
    @ParameterizedTest
    @ValueSource(strings = {"chain", "results"})
    void anExecutorReadsItsFilesBeforeItSaysThatItIsVerified(String kind) {
        var aged = new AgedLayer(1, 3);
        aged.world.runFor(60_000);
        aged.node.crash();
        aged.node.disk().files().rot(new Name(kind, 100), 0);

        aged.node.start();
        aged.world.runUntil(aged.node::isVerified);

        assertThat(aged.node.disk().files().hasRot()).isFalse();
    }

    /** B2063. The replay is in the middle of the volume, and takes the upper part of its gap. */
    @Test
    void aFileOfResultsThatIsLostUnderAReplayIsRepaired() {
        var aged = new AgedLayer(64, 3);
        Name results = aged.awaitFile("results");
        Name entries = aged.awaitFile("entries");
        SimNetwork.Rule alone = aged.layer.partLedgers(
                List.of(aged.node), aged.layer.executors().subList(1, 4));
        SimNetwork.Rule noBatches = withholdBatchesOf(aged, 20);
        aged.node.disk().files().remove(entries);
        aged.awaitMetric(aged.node, "index.replayed_blocks", 19);

        aged.node.disk().files().remove(results);
        aged.world.runFor(5000);
        noBatches.lift();
        // A second replay must not fill the lower part before the restart.
        var _ = withholdBatchesOf(aged, aged.earlyHeight);
        aged.awaitMetric(aged.node, "index.replayed_blocks", 64);
        aged.world.runFor(2000);
        aged.node.restart();
        alone.lift();

        aged.assertHoldsEverything(aged.node);
    }

    /** B2062. */
    @Test
    void anExecutorReadsItsDatabaseBeforeItSaysThatItIsVerified() {
        var aged = new AgedLayer(Volumes.STANDARD.blocks(), 3);
        aged.layer.setLoad(0);
        aged.world.runFor(30_000);
        aged.node.crash();
        aged.node.disk().rot(aged.earlyKey(RESULTS));
        aged.world.allowWaitsOf(200_000);

        aged.node.start();
        aged.world.runUntil(aged.node::isVerified);

        assertThat(aged.node.disk().hasRot()).isFalse();
    }

    /** B2069. */
    @Test
    void anOldOrEmptyDiskCountsAsALossAndARestartDoesNot() {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        SimDisk.Copy old = aged.node.disk().copy();
        List<Runnable> starts = List.of(aged.node::restart, () -> aged.node.rollBack(old), aged.node::wipe);

        for (int losses = 0; losses < starts.size(); losses++) {
            aged.world.runFor(2000);
            starts.get(losses).run();
            aged.layer.awaitReady();

            assertThat(aged.node.monitor().metric("disk_losses")).isEqualTo(losses);
        }
    }

    /** B2240. The reads fail for so long that they count as damage, and no peer has the attestations. */
    @ParameterizedTest
    @ValueSource(longs = {0, -1})
    void attestationsComeBackOnceTheirFileCanBeReadAgain(long offset) {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        Name file = aged.awaitFile("attestations");
        SimFiles files = aged.node.disk().files();
        SimFiles.Contents before = files.durable().get(file);
        files.rot(file, offset);
        aged.awaitMetric(aged.node, "history.files_repaired", 1);
        aged.world.runFor(15_000);
        aged.node.restart();

        files.mend();
        aged.world.runFor(40_000);

        assertThat(files.durable().get(file)).isEqualTo(before);
        assertThat(files.durable().values()).containsOnlyOnce(before);
    }

    /** B2242. Without room for files, closed history stays in the database, as it does after the upgrade from 0.2.0. */
    @Test
    void anExecutorReadsItsUnconvertedHistoryBeforeItSaysThatItIsVerified() {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        aged.node.disk().files().setRoom(0);
        aged.world.runFor(30_000);
        aged.node.crash();
        aged.node.disk().rot(aged.earlyKey(RESULTS));

        aged.node.start();

        assertThat(aged.world.reaches(aged.node::isVerified, 5000)).isFalse();
        aged.node.disk().files().setRoom(Long.MAX_VALUE);
        aged.assertHoldsEverything(aged.node);
        assertThat(aged.node.monitor().metric("disk_losses")).isZero();
    }

    /** B2249. An earlier volume's file stands for the old one. */
    @Test
    void aFileOfAttestationsThatOutlivedItsDatabaseIsNotOverwritten() {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        SimFiles files = aged.node.disk().files();
        SimFiles.Contents old = files.durable().get(aged.awaitFile("attestations"));
        var file = new Name("attestations", aged.world.genesis().volumes().of(aged.node.height()) + 1);
        files.tamper(file, old.bytes().array());

        aged.world.runFor(30_000);

        assertThat(AgedLayer.listed(aged.node, file.kind())).contains(file);
        assertThat(files.durable().values()).filteredOn(old::equals).hasSize(2);
    }

    /** B2351. The peaks of a volume's history stay in the database, so no filing replaces them. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damageToAClosedRowThatIsNeverFiledDoesNotKeepAnExecutorRefilling(boolean restarts) {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        aged.world.runUntil(() -> aged.node.height() > VOLUME_BLOCKS);
        Transaction provenByThePeak = aged.layer.transfer(3, 4, 1);
        aged.layer.order(provenByThePeak);
        aged.world.runFor(40_000);
        aged.layer.setLoad(0);
        aged.node.disk().rot(aged.earlyKey(SUBTREES));

        if (restarts) {
            aged.node.restart();
        } else {
            aged.layer.inquirer(2).watch(aged.node, provenByThePeak);
            aged.world.runUntil(() -> !aged.node.isVerified());
        }

        assertThat(aged.world.reaches(aged.node::isVerified, 200_000)).isTrue();
        assertThat(aged.node.disk().hasRot()).isFalse();
        aged.assertHoldsEverything(aged.node);
    }

    /** B2249. */
    @Test
    void attestationsAreStillServedAfterTheLossOfTheDatabase() {
        var aged = new AgedLayer(VOLUME_BLOCKS, 3);
        aged.world.runFor(50_000);
        List<Name> before = AgedLayer.listed(aged.node, "attestations");
        SimNetwork.Rule noBatches = aged.world
                .links()
                .drop(sent -> sent.to().equals(aged.node) && sent.carries(StorageMessage.PiecesAnswer.class));

        aged.node.rollBack(aged.node.disk().copy().onlyFiles());
        aged.awaitMetric(aged.node, "snapshot.adopted", 1);
        noBatches.lift();
        aged.world.runFor(20_000);

        assertThat(AgedLayer.listed(aged.node, "attestations"))
                .as("the files that it serves")
                .containsAll(before);
    }

    private static SimNetwork.Rule withholdBatchesOf(AgedLayer aged, long height) {
        Disk log = new TieredDisk(aged.node.disk().inspect()).with(ClosedLog.layout(aged.world.genesis()));
        List<Hash> batches = LayoutReader.decode(log.get(LogTable.BLOCKS.key(height)), Block::read).batches().stream()
                .map(BatchHeader::id)
                .toList();
        return aged.world.links().drop(sent -> sent.asksForPiece(wanted -> batches.contains(wanted.batch())));
    }
}
