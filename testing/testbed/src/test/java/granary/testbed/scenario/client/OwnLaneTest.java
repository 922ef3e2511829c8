package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Timing;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member whose disperser is of no use, against the real layers. All times are simulated. */
class OwnLaneTest {
    private static final long DEADLINE_MILLIS = Timing.STANDARD.receiptDeadlineMillis();

    /** Two ticks until the cut, one until the proposal, and the calm network's few delays. */
    private static final long OWN_LANE_MILLIS = 350;

    private final Simulation ledger = new Simulation(
                    3,
                    new TestGenesis(new NetworkSize(4, 12, 4), Timing.STANDARD, TestGenesis.ACCOUNTS)
                            .withOneDisperser())
            .start()
            .awaitReady();
    private final SimWorld world = ledger.world();
    private final SimProcess client = ledger.clientOf(0).process();

    @BeforeEach
    void loseTheDisperser() {
        ledger.save(ledger.transfer(0, 1, 1));
        ledger.disperser(0).crash();
        world.runFor(1000);
    }

    @Test
    void lostPiecesAreOfferedAgainAfterOneDeadlineAndOnlyThoseThatAreLackingAreSent() {
        List<SimNode> missed = ledger.storage().subList(6, 12);
        SimNetwork.Rule lost =
                world.links().drop(envelope -> envelope.carries(Store.class) && missed.contains(envelope.to()));
        CompletableFuture<Answer> answer = ledger.submit(ledger.transfer(0, 1, 1), DEADLINE_MILLIS + OWN_LANE_MILLIS);
        world.runFor(300);
        assertThat(answer).isNotDone();

        lost.lift();

        assertThat(ledger.await(answer)).isInstanceOf(Answer.Settled.class);
        assertThat(figure("batches_cut")).isEqualTo(1);
        assertThat(figure("pieces_resent")).isEqualTo(missed.size());
    }

    @Test
    void aMemberThatHasLongBeenIdleWaitsNoLongerThanAnyOther() {
        for (int round = 0; round < 10; round++) {
            world.runFor(5130);

            assertThat(ledger.await(ledger.submit(ledger.transfer(0, 1, 1), OWN_LANE_MILLIS)))
                    .isInstanceOf(Answer.Settled.class);
        }
    }

    /** A block that happens to be sealed just after the transfer would hide a wait for one. */
    @Test
    void anIdleMemberWaitsForNoBlockWheneverItPays() {
        for (long idleMillis = 5000; idleMillis < 6000; idleMillis += 97) {
            world.runFor(idleMillis);

            assertThat(ledger.await(ledger.submit(ledger.transfer(0, 1, 1), OWN_LANE_MILLIS)))
                    .isInstanceOf(Answer.Settled.class);
        }
    }

    @Test
    void withoutAQuorumOfHoldersNothingIsSavedUntilOneReturns() {
        List<SimNode> stopped = ledger.storage().subList(8, 12);
        stopped.forEach(SimNode::pause);
        CompletableFuture<Answer> answer = ledger.submit(ledger.transfer(0, 1, 1), Simulation.TIMEOUT_MILLIS);
        world.runFor(1500);
        stopped.forEach(SimNode::crash);
        world.runFor(1500);
        assertThat(answer).isNotDone();

        stopped.getFirst().start();

        world.runUntil(answer::isDone, 1500);
        assertThat(answer.resultNow()).isInstanceOf(Answer.Settled.class);
        assertThat(figure("batches_cut")).isEqualTo(1);
    }

    @Test
    void aHolderGetsOnePieceForOneOfferHoweverOftenItAsks() {
        SimNode greedy = ledger.storage().getLast();
        greedy.markFaulty();
        world.links().drop(envelope -> envelope.carries(Acknowledged.class));
        var asks = new ArrayList<SimMessage>();
        world.observe(new Observer() {
            @Override
            public void delivered(SimMessage envelope) {
                if (envelope.to().equals(greedy) && envelope.message() instanceof Store store && asks.isEmpty()) {
                    Hash batch = store.signedHeader().header().id();
                    asks.add(new SimMessage(greedy, client, new PiecesWanted(List.of(batch, batch))));
                }
            }
        });
        var _ = ledger.submit(ledger.transfer(0, 1, 1), Simulation.TIMEOUT_MILLIS);

        for (long millis = 0; millis < 10 * DEADLINE_MILLIS; millis += 5) {
            asks.forEach(world.links()::inject);
            world.runFor(5);
        }

        assertThat(figure("pieces_resent")).isBetween(1L, 10L);
    }

    @ParameterizedTest(name = "the shortcut is up: {0}")
    @ValueSource(booleans = {false, true})
    void anInvalidTransactionIsCalledInvalidAndVoidsNothing(boolean shortcutIsUp) {
        if (shortcutIsUp) {
            ledger.disperser(0).start();
            world.runUntil(() -> ledger.disperser(0).status().state() == NodeStatus.State.REFILLING);
        }
        SimClient<ClientMachine> unchecked = startAnotherClient();
        Transaction forged = Transaction.of(
                ledger.transfer(0, 1, 1).body(), ledger.transfer(0, 1, 2).authorisations());
        long timeoutMillis = shortcutIsUp ? DEADLINE_MILLIS + 150 : OWN_LANE_MILLIS;

        List<CompletableFuture<Answer>> answers = Stream.of(ledger.transfer(0, 1, 1), forged, ledger.transfer(0, 1, 1))
                .map(transaction -> submit(unchecked, transaction, timeoutMillis))
                .toList();

        assertThat(ledger.await(answers.get(1))).isEqualTo(new Answer.Invalid(forged.key(), Fault.BAD_SIGNATURE));
        assertThat(List.of(ledger.await(answers.get(0)), ledger.await(answers.get(2))))
                .hasOnlyElementsOfType(Answer.Settled.class);
        assertThat(ledger.execution()).allMatch(executor -> executor.monitor().metric("void_batches") == 0);
    }

    @Test
    void twoProcessesOfOneMemberShareItsLane() {
        SimClient<ClientMachine> second = startAnotherClient();
        var answers = new ArrayList<CompletableFuture<Answer>>();

        for (int step = 0; step < 1000; step++) {
            answers.add(submit(second, ledger.transfer(5, 1, 1), OWN_LANE_MILLIS));
            answers.add(ledger.submit(ledger.transfer(0, 1, 1), OWN_LANE_MILLIS));
            world.runFor(20);
        }

        assertThat(answers.stream().map(ledger::await)).hasOnlyElementsOfType(Answer.Settled.class);
        assertThat(ledger.storage()).allMatch(holder -> holder.monitor().metric("pieces_deferred") == 0);
    }

    /** Each cuts every fourth tick, so the bound allows two ticks more than for two processes. */
    @Test
    void threeReplicasShareItWithinTheBound() {
        List<SimClient<ClientMachine>> others = List.of(startAnotherClient(), startAnotherClient());
        long limitMillis = OWN_LANE_MILLIS + 2 * world.genesis().timing().tickMillis();
        var answers = new ArrayList<CompletableFuture<Answer>>();

        for (int step = 0; step < 500; step++) {
            others.forEach(replica -> answers.add(submit(replica, ledger.transfer(5, 1, 1), limitMillis)));
            answers.add(ledger.submit(ledger.transfer(0, 1, 1), limitMillis));
            world.runFor(20);
        }

        assertThat(answers.stream().map(ledger::await)).hasOnlyElementsOfType(Answer.Settled.class);
        assertThat(ledger.storage()).allMatch(holder -> holder.monitor().metric("pieces_deferred") == 0);
    }

    /** The ledger's own clients are checked, and must never be told that a transaction is invalid. */
    private SimClient<ClientMachine> startAnotherClient() {
        SimClient<ClientMachine> another = world.startClient(
                0,
                host -> new ClientMachine(
                        world.keys().verifier(), 0, world.keys().memberSigner(0), host));
        world.runFor(1100);
        return another;
    }

    private static CompletableFuture<Answer> submit(
            SimClient<ClientMachine> from, Transaction transaction, long timeoutMillis) {
        var answer = new CompletableFuture<Answer>();
        from.run(() -> from.machine().submit(transaction, timeoutMillis, answer::complete));
        return answer;
    }

    private long figure(String name) {
        return client.monitor().metric(name);
    }
}
