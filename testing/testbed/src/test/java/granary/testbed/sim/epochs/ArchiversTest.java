package granary.testbed.sim.epochs;

import static granary.testbed.sim.epochs.Boundaries.deleteLeavers;
import static granary.testbed.sim.epochs.Boundaries.replayFromGenesis;
import static granary.testbed.sim.epochs.Boundaries.total;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Pruning;
import granary.protocol.message.ClientMessage.Transactions;
import granary.protocol.message.ClientMessage.TransactionsRequest;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.BatchVerifier;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whole ledgers that prune: old answers stay the same beside lying archivers, and when the archivers change. */
class ArchiversTest {
    private Simulation ledger;
    private SimWorld world;
    private Transaction early;
    private Transaction displaced;
    private Transaction neverSent;
    private long earlyHeight;

    private void found(TestGenesis keys) {
        ledger = new Simulation(1, keys.withVolumeBlocks(4)).start().awaitReady();
        world = ledger.world();
        world.allowWaitsOf(90_000);
        early = ledger.transfer(1, 2, 500);
        displaced = world.keys().transfer(early.key().id(), 1, 2, 501);
        neverSent = ledger.transfer(1, 2, 7);
        earlyHeight = ledger.save(early).height();
    }

    private void foundAndPrune(NetworkSize size, int archivers) {
        found(new TestGenesis(size).with(Pruning.withFirst(archivers, 1)));
        awaitPruning();
    }

    @ParameterizedTest
    @EnumSource(names = {"FALSE_ROOT", "STALE_READ", "BAD_SNAPSHOT", "FALSE_ENTRIES"})
    void oldAnswersStayTheSameBesideFourLyingArchivers(Lie lie) {
        foundAndPrune(new NetworkSize(4, 4, 13), 5);

        var adversary = new SimAdversary(world);
        ledger.execution().subList(0, 4).forEach(archiver -> adversary.begin(lie, archiver));

        assertOriginalAnswers();
    }

    @Test
    void oneArchiverIsEnoughForEveryOldAnswer() {
        foundAndPrune(new NetworkSize(4, 4, 13), 5);

        ledger.execution().subList(0, 4).forEach(SimNode::crash);

        assertOriginalAnswers();
        assertThat(total(ledger.execution(), "history.searches")).isPositive();
    }

    @Test
    void anArchiverHandsOutOneOldTransactionAndOnlyTheTrueOnePasses() {
        foundAndPrune(NetworkSize.SMALL, 2);
        ScriptedMachine gateway = world.scriptedClient(0);
        world.runFor(1000);
        List<TransactionKey> keys = List.of(early.key());

        gateway.send(NodeId.execution(0), new TransactionsRequest(earlyHeight, List.of(neverSent.key())));
        gateway.send(NodeId.execution(0), new TransactionsRequest(1L << 40, keys));
        gateway.send(NodeId.execution(2), new TransactionsRequest(earlyHeight, keys));
        gateway.send(NodeId.execution(1), new TransactionsRequest(earlyHeight, keys));
        world.runFor(5000);

        assertThat(gateway.received(Transactions.class)).containsExactly(new Transactions(List.of(early.bytes())));
        byte[] missigned = early.bytes().array().clone();
        missigned[missigned.length - 10] ^= 1;
        BatchVerifier verifier = world.verifier().batches();
        assertThat(verifier.transactionsWith(keys, List.of(early.bytes())).holds())
                .isTrue();
        assertThat(List.of(List.of(displaced.bytes()), List.of(Bytes.wrap(missigned)), List.<Bytes>of()))
                .noneMatch(offered -> verifier.transactionsWith(keys, offered).holds());
    }

    @Test
    void activatingVersionThreeDeletesNothingUntilACharterNamesArchivers() {
        found(new TestGenesis(NetworkSize.SMALL).atVersion(2));
        new SimAmendment(world).change(terms -> terms.withVersion(3)).enact();
        world.runFor(30_000);
        assertThat(ledger.execution()).allMatch(ArchiversTest::holdsTheFirstVolume);

        new SimAmendment(world)
                .change(terms -> terms.withPruning(Pruning.withFirst(2, 1)))
                .enact();

        awaitPruning();
        assertOriginalAnswers();
    }

    @Test
    void aNewArchiverHasAllHistoryBeforeTheOldOnesPruneTheirs() {
        foundAndPrune(NetworkSize.SMALL, 2);
        var cut = world.links().drop(sent -> sent.to().equals(ledger.execution().get(3)) && sent.carries(Chunk.class));
        SimAmendment swap = new SimAmendment(world)
                .change(terms -> terms.withPruning(new Pruning(List.of(2, 3), 1)))
                .begin();
        assertThat(world.reaches(swap::isEnacted, 10_000)).isFalse();

        cut.lift();
        world.runUntil(swap::isEnacted);
        awaitPruning();

        assertThat(ledger.execution().subList(2, 4)).allMatch(ArchiversTest::holdsTheFirstVolume);
        ledger.execution().get(2).crash();
        assertOriginalAnswers();
    }

    /** B3353. */
    @Test
    void pruningPausesWhileAnArchiversSeatIsVacant() {
        found(new TestGenesis(NetworkSize.SMALL)
                .atVersion(ProtocolVersions.FOURTH)
                .with(Pruning.withFirst(2, 1)));
        awaitPruning();
        SimNode ordinary = ledger.execution().getLast();
        ledger.execution().getFirst().crash();

        new SimAmendment(world).expel(NodeId.execution(0)).enact();
        world.runFor(5000);
        long oldest = ordinary.monitor().metric(NodeStatus.OLDEST_HEIGHT);
        world.runFor(30_000);

        assertThat(ordinary.monitor().metric(NodeStatus.OLDEST_HEIGHT)).isEqualTo(oldest);
        assertOriginalAnswers();
        ledger.replacing(List.of(NodeId.execution(0))).enact();
        awaitPruning();
        assertThat(holdsTheFirstVolume(ledger.execution().getFirst())).isTrue();
    }

    @Test
    void everyExecutorIsReplacedAtOnce() {
        foundAndPrune(NetworkSize.SMALL, 2);

        deleteLeavers(
                ledger, ledger.replacing(world.epoch().execution().nodes()).enact());
        awaitPruning();

        ledger.execution().getFirst().crash();
        assertOriginalAnswers();
    }

    @Test
    void aCharterThatEndsPruningHasEveryExecutorFetchAllHistory() {
        foundAndPrune(NetworkSize.SMALL, 2);

        new SimAmendment(world).change(terms -> terms.withPruning(Pruning.NONE)).enact();
        ledger.execution().subList(0, 2).forEach(SimNode::wipe);
        ledger.awaitReady();

        world.pollUntil(
                () -> "all files", () -> ledger.execution().stream().allMatch(ArchiversTest::holdsTheFirstVolume));
        assertOriginalAnswers();
        assertThat(total(ledger.execution(), "replays_from_genesis")).isZero();
    }

    @Test
    void historyIsMadeAgainAfterEveryArchiverHasLostIt() {
        foundAndPrune(NetworkSize.SMALL, 2);

        for (SimNode archiver : ledger.execution().subList(0, 2)) {
            archiver.wipe();
        }
        ledger.awaitReady();
        assertOriginalAnswers();

        replayFromGenesis(ledger);
        awaitPruning();
        assertOriginalAnswers();
    }

    private void awaitPruning() {
        long closedMillis = early.key().id().closesMillis(world.genesis().timing());
        world.runUntil(() -> world.wallMillis() > closedMillis + 3000);
        long height =
                ledger.execution().stream().mapToLong(SimNode::height).max().orElseThrow();
        world.pollUntil(
                () -> "pruning" + world.describeNodes(),
                () -> ledger.execution().stream()
                        .allMatch(node -> world.epoch().terms().pruning().keepsAll(node.id())
                                || (node.monitor().metric(NodeStatus.OLDEST_HEIGHT) > height
                                        && !holdsTheFirstVolume(node))));
    }

    /** The client checks each answer against the model. */
    private void assertOriginalAnswers() {
        assertThat(outcomeOf(early))
                .isInstanceOfSatisfying(
                        Answer.Settled.class,
                        saved -> assertThat(saved.height()).isEqualTo(earlyHeight));
        assertThat(outcomeOf(displaced)).isInstanceOf(Answer.Refused.class);
        assertThat(outcomeOf(neverSent)).isInstanceOf(Answer.Expired.class);
        assertThat(ledger.save(early).height()).isEqualTo(earlyHeight);
        assertThat(ledger.await(ledger.submit(neverSent, Simulation.TIMEOUT_MILLIS)))
                .isInstanceOf(Answer.Expired.class);
        var feed = new CompletableFuture<Optional<FeedPage>>();
        ledger.clientOf(1).feed(TestGenesis.memberOf(1), 0, 0, Simulation.TIMEOUT_MILLIS, feed::complete);
        assertThat(ledger.await(feed).orElseThrow().blocks()).isNotEmpty();
    }

    private Answer outcomeOf(Transaction transaction) {
        var answer = new CompletableFuture<Answer>();
        ledger.clientOf(0).outcome(transaction.key(), Simulation.TIMEOUT_MILLIS, answer::complete);
        return ledger.await(answer);
    }

    private static boolean holdsTheFirstVolume(SimNode executor) {
        return executor.disk()
                .files()
                .durable()
                .keySet()
                .containsAll(List.of(new Name("chain", 0), new Name("results", 0)));
    }
}
