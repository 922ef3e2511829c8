package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Timing;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every node is honest, and the network only delays. The operator replaces one storage disk at a time, by an old copy
 * or by an empty one, and goes on to the next only when the last is ready.
 */
class RestoredStorageTest {
    private final TestGenesis keys = new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS);
    private final SimWorld world = new SimWorld(1, keys);
    private final List<Block> withBatches = new ArrayList<>();
    private List<SimDisk.Copy> backups = List.of();

    @BeforeEach
    void startAndBackUp() {
        world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (message instanceof OrderingMessage.Proposal proposal
                        && !proposal.block().isEmpty()) {
                    withBatches.add(proposal.block());
                }
            }
        });
        world.genesis()
                .nodes()
                .forEach(node ->
                        world.start(node, Simulation.honestProgram(keys, node.layer(), ExecutionTuning.SIMULATION)));
        world.allowWaitsOf(120_000);
        world.runUntil(() -> world.nodes().stream().allMatch(SimNode::isReady));
        for (int earlier = 0; earlier < 2; earlier++) {
            assertThat(submit(transferFrom(2), 5000)).isInstanceOf(Answer.Settled.class);
            world.runFor(2000);
        }
        withBatches.clear();
        backups = storage().stream().map(node -> node.disk().copy()).toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theBatchOfASavedTransferCanStillBeRebuilt(boolean empty) {
        SimNetwork.Rule late = world.links().hold(envelope -> envelope.carries(Acknowledged.class));
        Transaction transfer = transferFrom(0);
        assertThat(submit(transfer, 500)).isInstanceOf(Answer.Unknown.class);

        replaceInTurn(empty, 5000, 0);
        late.lift();
        world.runFor(2000);
        assertThat(submit(transfer, 5000))
                .isInstanceOfSatisfying(
                        Answer.Settled.class,
                        saved -> assertThat(saved.receipt().height())
                                .isEqualTo(withBatches.getFirst().height()));
        world.runFor(120_000);

        assertThat(piecesServed(withBatches.getFirst().batches().getFirst()))
                .as("the pieces that storage has of the batch in which the transfer ran")
                .isGreaterThanOrEqualTo(world.genesis().piecesNeeded());
    }

    /** A batch expires by ledger time, which stands still while the orderers cannot hear each other. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theLedgerGoesOnAlthoughTheOperatorAlsoWaitedAMinuteEachTime(boolean empty) {
        var apart = new boolean[1];
        SimNetwork.Rule delay = world.links().hold(envelope -> {
            apart[0] |= !withBatches.isEmpty()
                    && envelope.message() instanceof OrderingMessage.Cast(var vote)
                    && vote.statement().choice() == Vote.Choice.FINALIZE
                    && vote.statement().view()
                            == withBatches.getFirst().header().view();
            return apart[0] && envelope.carries(OrderingMessage.class);
        });
        assertThat(submit(transferFrom(0), 5000)).isInstanceOf(Answer.Unknown.class);

        replaceInTurn(empty, 120_000, 60_000);
        delay.lift();
        world.runFor(120_000);

        assertThat(submit(transferFrom(1), 60_000)).as(world.describeNodes()).isInstanceOf(Answer.Settled.class);
    }

    private void replaceInTurn(boolean empty, long patienceMillis, long pauseMillis) {
        for (SimNode node : storage()) {
            node.rollBack(empty ? SimDisk.Copy.EMPTY : backups.get(node.id().index()));
            if (!world.reaches(node::isReady, patienceMillis)) {
                return;
            }
            world.runFor(pauseMillis);
        }
    }

    private Transaction transferFrom(int account) {
        return keys.transfer(TransactionId.at(world.wallMillis(), world.random()), account, 7, 5);
    }

    private Answer submit(Transaction transfer, long timeoutMillis) {
        int member = TestGenesis.memberOf(transfer.key().origin());
        SimClient<ClientMachine> client = world.startClient(
                member, host -> new ClientMachine(keys.verifier(), member, keys.memberSigner(member), host));
        var answer = new CompletableFuture<Answer>();
        client.run(() -> client.machine().submit(transfer, timeoutMillis, answer::complete));
        world.runUntil(answer::isDone);
        return answer.resultNow();
    }

    private int piecesServed(BatchHeader batch) {
        ScriptedMachine reader = world.scriptedClient(4);
        world.runFor(100);
        reader.sendToAll(world.genesis().storage().nodes(), new PieceRequest(batch.id(), batch.expiryMillis()));
        world.runUntil(() -> reader.received(Pieces.class).size() == storage().size());
        return reader.received(Pieces.class).stream()
                .mapToInt(answer -> answer.pieces().size())
                .sum();
    }

    private List<SimNode> storage() {
        return world.nodes(Layer.STORAGE);
    }
}
