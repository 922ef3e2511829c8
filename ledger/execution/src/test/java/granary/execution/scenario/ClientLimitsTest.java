package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.register.Account;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Outcome;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.Collection;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When an executor answers reads, and what it does about clients that ask too much or do not listen. */
class ClientLimitsTest {
    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final QueryClient client = layer.inquirer(0);
    private final SimNode executor = layer.executor(0);

    @Test
    void watchThatArrivesWhileTheLedgerIsLoadingIsAnswered() {
        Transaction transfer = layer.transfer(1, 2, 500);
        layer.order(transfer);
        var loading = new HeldBackground();
        executor.wrap(loading::around);
        executor.restart();
        world.runUntil(() -> client.puppet.host().network().isConnected(executor.id()));
        world.runFor(1000);
        client.watch(executor, transfer);
        world.runFor(1000);
        assertThat(executor.status().detail()).startsWith("loading");

        executor.run(loading::release);
        world.runUntil(() -> !client.receipts().isEmpty());

        assertThat(client.receipts().getFirst().key()).isEqualTo(transfer.key());
    }

    @Test
    void firstWatchBringsASealWithoutWaitingForABlock() {
        world.runUntil(() -> executor.monitor().metric("sealed_height") > 0);
        layer.setOrdering(false);
        world.runFor(1000);

        client.watch(executor, layer.transfer(1, 2, 500));
        world.runFor(100);

        assertThat(client.puppet.received()).anyMatch(got -> got.message() instanceof ClientMessage.Outcomes);
    }

    @Test
    void readWaitsForItsFloor() {
        long floor = layer.chain.tip().height() + 5;
        long request = client.sendRead(executor, LeafRange.of(2), floor);
        layer.order(layer.transfer(1, 2, 500));

        world.runUntil(() -> client.answerTo(request).isPresent());

        ClientMessage.Found answer = client.answerTo(request).orElseThrow();
        assertThat(answer.seal().height()).isGreaterThanOrEqualTo(floor);
        assertThat(QueryClient.balanceIn(answer)).isEqualTo(TestGenesis.OPENING_BALANCE + 500);
    }

    @Test
    void readIsProvenUnderASealThatArrivesAfterTheLedgerHasRunPastIt() {
        layer.setLoad(10);
        SimNetwork.Rule slowSeals = world.links().hold(envelope -> envelope.carries(ExecutionMessage.Attested.class));
        world.runFor(500);
        long request = client.sendRead(executor, new LeafRange(LeafRange.MAX_LEVEL, 0), 0);
        world.runFor(2000);
        assertThat(client.answerTo(request)).isEmpty();
        layer.setOrdering(false);

        slowSeals.lift();
        world.runUntil(() -> client.answerTo(request).isPresent());

        assertThat(client.answerTo(request).orElseThrow().records().records())
                .filteredOn(Account.class::isInstance)
                .hasSize(TestGenesis.ACCOUNTS);
    }

    @Test
    void readDoesNotWaitForTheSealOfABlockThatItHasNotSeen() {
        world.runUntil(() -> executor.monitor().metric("sealed_height") > 0);
        layer.setOrdering(false);
        world.runFor(1000);
        long sealedHeight = layer.chain.tip().height();
        world.links().hold(envelope -> envelope.carries(ExecutionMessage.Attested.class));
        layer.order(layer.transfer(1, 2, 500));
        world.runUntil(() -> executor.status().height() > sealedHeight);

        long request = client.sendRead(executor, LeafRange.of(2), sealedHeight);
        world.runUntil(() -> client.answerTo(request).isPresent());

        ClientMessage.Found answer = client.answerTo(request).orElseThrow();
        assertThat(answer.seal().height()).isEqualTo(sealedHeight);
        assertThat(QueryClient.balanceIn(answer)).isEqualTo(TestGenesis.OPENING_BALANCE);
    }

    @Test
    void readBeyondTheLastRecordIsAnsweredWithNone() {
        long request = client.sendRead(executor, LeafRange.of(Integer.MAX_VALUE), 0);

        world.runUntil(() -> client.answerTo(request).isPresent());

        assertThat(client.answerTo(request).orElseThrow().records().records()).isEmpty();
    }

    @Test
    void restartedNodeAnswersNothingUntilItHasHeardTheTip() {
        Transaction transfer = layer.transfer(1, 2, 500);
        layer.order(transfer);
        world.runFor(3000);
        SimNetwork.Rule noTips = world.links().drop(envelope -> envelope.carries(ChainMessage.Tip.class));
        executor.restart();
        world.runFor(1000);

        long request = client.sendRead(executor, LeafRange.of(2), 0);
        client.watch(executor, transfer);
        world.runFor(2000);
        assertThat(executor.status().state()).isEqualTo(NodeStatus.State.CATCHING_UP);
        assertThat(client.puppet.received()).isEmpty();

        noTips.lift();
        world.runUntil(
                () -> client.answerTo(request).isPresent() && !client.receipts().isEmpty());
    }

    @Test
    void memberOverItsQuotaLosesOnlyItsOwnWatches() {
        QueryClient greedy = layer.inquirer(1);
        Transaction transfer = layer.transfer(1, 2, 500);
        Transaction oldest = layer.transfer(1, 2, 600);
        world.runUntil(() -> greedy.puppet.host().network().isConnected(executor.id()));
        client.watch(executor, transfer);
        greedy.watch(executor, oldest);
        world.runFor(100);
        fillQuotaOf(greedy);
        Transaction later = layer.transfer(1, 2, 7);
        client.watch(executor, later);
        world.runFor(100);

        layer.order(transfer, later, oldest);
        world.runFor(1000);

        assertThat(client.receipts()).extracting(Receipt::outcome).containsExactly(Outcome.SETTLED, Outcome.SETTLED);
        assertThat(greedy.receipts()).isEmpty();
    }

    /** Callers that give up in an outage leave as many watches behind, and their client cannot withdraw them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWithAFullQuotaStillLearnsOfItsNewTransactions(boolean onAnotherConnection) {
        QueryClient asker = onAnotherConnection ? layer.inquirer(0) : client;
        fillQuotaOf(client);
        Transaction transfer = layer.transfer(1, 2, 500);
        asker.watch(executor, transfer);
        world.runFor(100);

        layer.order(transfer);

        world.runUntil(() -> !asker.receipts().isEmpty());
        assertThat(executor.monitor().blames()).isEmpty();
    }

    private void fillQuotaOf(QueryClient member) {
        long farOffMillis = world.wallMillis() + 1_000_000;
        for (int sent = 0; executor.monitor().metric("requests_refused") == 0; sent += ClientMessage.MAX_ITEMS) {
            assertThat(sent).as("watches taken without complaint").isLessThan(300_000);
            member.puppet.send(
                    executor.id(),
                    new ClientMessage.Watch(
                            Stream.generate(() -> new TransactionKey(1, layer.idAt(farOffMillis), Hash.ZERO))
                                    .limit(ClientMessage.MAX_ITEMS)
                                    .toList()));
            world.runFor(10);
        }
    }

    @Test
    void watchesOfAClientThatStoppedReadingAreKeptUntilItReadsAgain() {
        Transaction transfer = layer.transfer(1, 2, 500);
        client.watch(executor, transfer);
        world.runFor(100);
        for (int i = 0; i < 2000; i++) {
            client.sendRead(executor, LeafRange.of(1), 0);
        }
        client.puppet.process().pause();
        world.runFor(1000);
        var prepared = new ArrayList<Message>();
        world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (from.equals(executor) && message instanceof ClientMessage) {
                    prepared.add(message);
                }
            }
        });
        layer.order(transfer);
        world.runFor(3000);
        assertThat(prepared)
                .as("answers prepared for a client that is not reading")
                .isEmpty();

        client.puppet.process().resume();

        world.runUntil(() -> !client.receipts().isEmpty());
        assertThat(client.receipts()).extracting(Receipt::key).containsExactly(transfer.key());
    }
}
