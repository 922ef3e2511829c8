package granary.testbed.scenario.liar;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.ClientMessage.Read;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ClientMessage.Watch;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.register.LeafRange;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.sim.Observer;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One member's client asks every node for all that it can think of, as fast as it can. */
class HostileClientTest {
    private static final int ROUND_MILLIS = 20;
    private static final int RUDE_MEMBER = TestGenesis.MEMBERS - 1;

    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();
    private final ScriptedMachine rude = world.scriptedClient(RUDE_MEMBER);
    private long request;

    @Test
    void greedyClientIsHeldToItsQuotasWhileOthersAreServed() {
        demandForEver();

        world.pollUntil(
                () -> "every executor to refuse it",
                () -> ledger.execution().stream()
                        .allMatch(executor -> executor.monitor().metric("blamed.over-quota") > 0));

        otherMembersAreServed();
    }

    @Test
    void clientThatNeverReadsIsSentNoMoreResultsThanItsLinksHold() {
        world.runFor(100);
        List<Transaction> watched = Stream.generate(() -> ledger.transfer(RUDE_MEMBER, 0, 1))
                .limit(10)
                .toList();
        rude.sendToAll(
                world.genesis().execution().nodes(),
                new Watch(watched.stream().map(Transaction::key).toList()));
        world.runFor(100);
        var answers = new ArrayList<Message>();
        world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (to.stream().anyMatch(peer -> peer instanceof ClientId client && client.member() == RUDE_MEMBER)) {
                    answers.add(message);
                }
            }
        });
        rude.process().pause();
        askWithoutReading();
        world.runFor(3000);

        assertThat(answers).hasAtLeastOneElementOfType(Found.class);
        answers.clear();
        otherMembersAreServed();

        assertThat(answers).noneMatch(message -> message instanceof Found || message instanceof Outcomes);
    }

    private void askWithoutReading() {
        for (NodeId executor : world.genesis().execution().nodes()) {
            for (int i = 0; i < 100; i++) {
                rude.process().send(executor, new Read(request++, new LeafRange(6, 0), 0));
            }
        }
        world.after(ROUND_MILLIS, this::askWithoutReading);
    }

    private void demandForEver() {
        List<Bytes> transfers = Stream.generate(
                        () -> ledger.transfer(RUDE_MEMBER, 0, 1).bytes())
                .limit(20)
                .toList();
        rude.sendToAll(world.genesis().storage().nodes(), new Submit(transfers));
        rude.sendToAll(world.genesis().ordering().nodes(), new BlocksRequest(1));
        rude.sendToAll(world.genesis().nodes(), new EvidenceRequest(request++, 0));
        List<TransactionKey> neverSent = Stream.generate(() -> new TransactionKey(
                        RUDE_MEMBER, TransactionId.at(world.wallMillis(), world.random()), Hash.ZERO))
                .limit(ClientMessage.MAX_ITEMS)
                .toList();
        rude.sendToAll(world.genesis().execution().nodes(), new Watch(neverSent));
        for (int i = 0; i < 50; i++) {
            rude.sendToAll(
                    world.genesis().execution().nodes(), new Read(request++, new LeafRange(6, 0), Long.MAX_VALUE));
        }
        rude.forgetReceived();
        world.after(ROUND_MILLIS, this::demandForEver);
    }

    private void otherMembersAreServed() {
        for (int account = 0; account < RUDE_MEMBER; account++) {
            long payee = 10 + account;
            assertThat(ledger.save(ledger.transfer(5 + account, payee, 7))).isInstanceOf(Answer.Settled.class);
            assertThat(ledger.balance(payee)).isEqualTo(TestGenesis.OPENING_BALANCE + 7);
        }
    }
}
