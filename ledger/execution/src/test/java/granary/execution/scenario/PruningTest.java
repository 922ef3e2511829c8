package granary.execution.scenario;

import static granary.execution.scenario.Payers.BUSY;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Pruning;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage.Archived;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.ExecutionMessage.Echoed;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Executors 0 and 1 archive. The others delete what those hold, and still tell the truth about it. */
class PruningTest {
    private static final int VOLUME_BLOCKS = 4;

    private final ExecutionLayer layer = new ExecutionLayer(
            1,
            new TestGenesis(NetworkSize.SMALL).withVolumeBlocks(VOLUME_BLOCKS).with(Pruning.withFirst(2, 1)));
    private final SimWorld world = layer.world;
    private final SimNode archiver = layer.executor(0);
    private final SimNode ordinary = layer.executor(2);
    private final QueryClient client = layer.inquirer(0);
    private final Payers payers = new Payers(layer);
    private final Transaction early = layer.transfer(1, 2, 500);
    private final Transaction displaced = world.keys().transfer(early.key().id(), 1, 2, 501);
    private final Transaction neverSent = layer.transfer(1, 2, 7);
    private final long earlyHeight = layer.order(early).height();

    PruningTest() {
        world.allowWaitsOf(120_000);
        layer.setLoad(3);
    }

    @Test
    void anOrdinaryExecutorStopsGrowingAndAnArchiverKeepsAll() {
        var rows = new ArrayList<Integer>();
        for (int round = 1; round <= 3; round++) {
            for (int page = 0; page < 2; page++) {
                payers.use(BUSY, KeyLogPage.ENTRIES);
            }
            awaitPrunedAbove(layer.chain.tip().height() + 50);
            rows.add(ordinary.disk().copy().entries().size());
            assertThat(files(ordinary)).hasSizeLessThan(90);
        }

        assertThat(rows.getLast()).isLessThan(rows.getFirst() * 3 / 2);
        assertThat(files(ordinary))
                .filteredOn(name -> name.kind().equals("keys"))
                .hasSizeLessThan(2);
        assertThat(files(ordinary)).noneMatch(name -> name.kind().equals("entries"));
        assertThat(oldestOf(archiver)).isOne();
        assertThat(files(archiver)).contains(new Name("chain", 0), new Name("results", 0), new Name("ids", 0));
        assertThat(new KeyLogClient(world, 1).all(archiver, BUSY)).isEqualTo(payers.logged(BUSY));
        assertThat(ordinary.status()).isEqualTo(NodeStatus.verifiedAt(ordinary.height()));
    }

    @Test
    void prunedOutcomesAreFoundAtThePeersAndNeverReadAsAbsent() {
        payers.use(BUSY, 2 * KeyLogPage.ENTRIES + 1);
        awaitPrunedAbove(earlyHeight + 100);

        assertTellsTheTruthAboutEarlyIds();
        assertThat(new KeyLogClient(world, 1).page(ordinary, BUSY, 0)).isEmpty();
        assertThat(client.rootsOf(ordinary).getFirst().statement().height()).isGreaterThan(earlyHeight + 100);
    }

    @Test
    void withoutAnHonestArchiverAPrunedIdGetsNoAnswer() {
        awaitPrunedAbove(earlyHeight + 100);
        world.links().drop(sent -> sent.message() instanceof ChunkRequest(long _, ChunkQuery.Results _));

        client.watch(ordinary, early);
        client.watch(ordinary, neverSent);
        world.runFor(30_000);

        assertThat(client.absences()).isEmpty();
        assertThat(client.receipts()).isEmpty();
    }

    /** B3249. A caller that needs many absences asks again for those that came after it had given up. */
    @Test
    void anAbsenceThatHasBeenFoundIsNotSearchedForAgain() {
        awaitPrunedAbove(earlyHeight + 100);
        client.watch(ordinary, neverSent);
        world.runUntil(() -> !client.absences().isEmpty());
        world.links().drop(sent -> sent.message() instanceof ChunkRequest(long _, ChunkQuery.Period _));

        QueryClient retry = layer.inquirer(1);
        retry.watch(ordinary, neverSent);
        world.runFor(1000);

        assertThat(retry.absences()).map(absence -> absence.statement().key()).containsExactly(neverSent.key());
    }

    /** The liar passes off a later period, which has no result for the id, as the one that was asked for. */
    @Test
    void aLaterPeriodIsNotTakenForTheWindow() {
        awaitPrunedAbove(earlyHeight + 100);
        var lies = new ArrayList<Long>();
        world.links()
                .rewrite(sent -> sent.message() instanceof ChunkRequest(long request, ChunkQuery.Period period)
                                && lies.size() < 3
                                && lies.add(request)
                        ? new ChunkRequest(request, new ChunkQuery.Period(period.fromMillis() + 12_000, period.size()))
                        : sent.message());
        archiver.markFaulty();
        layer.executor(1).markFaulty();

        assertThat(client.receiptFrom(ordinary, early).height()).isEqualTo(earlyHeight);
        assertThat(client.absences()).isEmpty();
    }

    @Test
    void oneArchiverAndAnyOtherExecutorsDeleteNothing() {
        var claim = new Archived(1000, true);
        layer.corrupt(archiver, sent -> sent.carries(Archived.class) ? claim : sent.message());
        layer.corrupt(layer.executor(3), sent -> sent.carries(Echoed.class) ? claim : sent.message());
        world.links().drop(sent -> sent.carries(Archived.class) && sent.from().equals(layer.executor(1)));

        world.runFor(25_000);

        assertThat(oldestOf(ordinary)).isOne();
        assertThat(files(ordinary)).contains(new Name("chain", 0), new Name("results", 0));
    }

    @Test
    void pruningPausesWhileAnArchiverRepairsAFile() {
        awaitPrunedAbove(earlyHeight);
        var cut = world.links().drop(sent -> sent.message() instanceof ChunkRequest(long _, ChunkQuery.Records _));
        archiver.crash();
        archiver.disk().files().rot(new Name("results", 0), 0);
        archiver.start();
        world.runFor(1000);
        long oldest = oldestOf(ordinary);

        world.runFor(5000);
        assertThat(oldestOf(ordinary)).isEqualTo(oldest);

        cut.lift();
        awaitPrunedAbove(oldest);
    }

    @Test
    void anArchiverVouchesForNothingUntilItHasReadItsFiles() {
        awaitPrunedAbove(earlyHeight);
        var vouched = new ArrayList<Long>();
        archiver.crash();
        world.runFor(100);
        world.links().drop(sent -> {
            if (sent.from().equals(archiver) && sent.message() instanceof Archived notice) {
                vouched.add(notice.volumes());
            }
            return sent.message() instanceof ChunkRequest(long _, ChunkQuery.Records _);
        });
        archiver.disk().files().setRoom(0);
        archiver.disk().files().rot(new Name("chain", 0), 0);
        archiver.start();

        world.runFor(5000);

        assertThat(vouched).isNotEmpty().containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWipedOrdinaryExecutorFetchesOnlyRecentHistoryEvenIfAnArchiverIsSilent(boolean silent) {
        awaitPrunedAbove(earlyHeight + 400);
        if (silent) {
            world.links()
                    .drop(sent ->
                            sent.message() instanceof Archived && sent.from().equals(archiver));
        }

        ordinary.wipe();
        layer.awaitReady();

        if (!silent) {
            awaitPrunedAbove(earlyHeight + 400);
        }
        assertTellsTheTruthAboutEarlyIds();
    }

    @ParameterizedTest
    @ValueSource(strings = {"all", "database", "files"})
    void aRestoredOrdinaryExecutorBecomesReadyAndPrunesAgain(String restored) {
        awaitPrunedAbove(earlyHeight);
        SimDisk.Copy backup = ordinary.disk().copy();
        awaitPrunedAbove(earlyHeight + 100);
        SimDisk.Copy present = ordinary.disk().copy();

        ordinary.rollBack(new SimDisk.Copy(
                (restored.equals("files") ? present : backup).entries(),
                (restored.equals("database") ? present : backup).files()));
        layer.awaitReady();

        awaitPrunedAbove(layer.chain.tip().height());
        assertThat(files(ordinary)).hasSizeLessThan(90);
        assertTellsTheTruthAboutEarlyIds();
    }

    @Test
    void thePowerMayFailAtAnyMoment() {
        awaitPrunedAbove(earlyHeight + 60);
        for (int millis = 0; millis < 40; millis += 2) {
            long prunings = ordinary.monitor().metric("history.prunings");
            world.runUntil(() -> ordinary.monitor().metric("history.prunings") > prunings);
            world.runFor(millis);
            ordinary.cutPower();
            ordinary.start();
            layer.awaitReady();
        }

        assertThat(ordinary.monitor().metric("history.files_damaged")).isZero();
        assertTellsTheTruthAboutEarlyIds();
    }

    @Test
    void aWipedArchiverGetsAPrunedCheckpointFromTheOnlyOtherArchiver() {
        var checkpoint = new Name("checkpoints", 128 * VOLUME_BLOCKS);
        awaitPrunedAbove(checkpoint.number());
        assertThat(files(ordinary)).doesNotContain(checkpoint);
        for (SimNode node : List.of(ordinary, layer.executor(3), archiver)) {
            node.wipe();
            layer.awaitReady();
        }

        assertThat(files(archiver)).contains(checkpoint, new Name("chain", 0));
    }

    private void assertTellsTheTruthAboutEarlyIds() {
        assertThat(client.receiptFrom(ordinary, early).block().record())
                .isEqualTo(layer.blockAt(earlyHeight).record());
        assertThat(client.receiptFrom(ordinary, displaced).key()).isEqualTo(early.key());
        world.runUntil(
                () -> !client.puppet.received(ClientMessage.Displaced.class).isEmpty());
        assertThat(client.absences()).isEmpty();
        client.watch(ordinary, neverSent);
        world.runUntil(() -> !client.absences().isEmpty());
        assertThat(client.absences())
                .allMatch(absence -> absence.statement().key().equals(neverSent.key()));
    }

    private void awaitPrunedAbove(long height) {
        world.pollUntil(() -> "pruning above " + height + world.describeNodes(), () -> oldestOf(ordinary) > height);
        world.runFor(100);
    }

    private static long oldestOf(SimNode executor) {
        return executor.monitor().metric(NodeStatus.OLDEST_HEIGHT);
    }

    private static Set<Name> files(SimNode executor) {
        return executor.disk().files().durable().keySet();
    }
}
