package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.protocol.chain.Vote;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clocks and the network may cost progress, and never data. Every node here is honest, and the operator wipes the next
 * storage node only when the last is ready.
 */
class WipedWithASlowClockTest {
    private final TestGenesis keys = new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS);
    private final SimWorld world = new SimWorld(1, keys);

    @ParameterizedTest
    @ValueSource(ints = {0, 60_000})
    void wipingInTurnLosesNothingAlthoughMostOrderersHearOfFinalityLate(int slowMillis) {
        world.genesis()
                .nodes()
                .forEach(node ->
                        world.start(node, Simulation.honestProgram(keys, node.layer(), ExecutionTuning.SIMULATION)));
        world.allowWaitsOf(120_000);
        world.runUntil(() -> world.nodes().stream().allMatch(SimNode::isReady));
        SimNode informed = world.nodes(Layer.ORDERING).getFirst();
        List<SimNode> uninformed = world.nodes(Layer.ORDERING).subList(1, 4);
        SimNetwork.Rule finality =
                world.links().hold(envelope -> uninformed.contains(envelope.to()) && tellsOfFinality(envelope));
        world.runFor(45_000);

        world.links().drop(envelope -> envelope.carries(Forwarded.class));
        SimNetwork.Rule acknowledgements = world.links().hold(envelope -> envelope.carries(Acknowledged.class));
        assertThat(pay(0, 500)).isInstanceOf(Answer.Unknown.class);
        for (SimNode node : world.nodes(Layer.STORAGE)) {
            SimNetwork.Rule late = world.links()
                    .hold(envelope ->
                            envelope.from().equals(informed) && envelope.to().equals(node));
            node.setClockSkew(-slowMillis);
            node.wipe();
            world.runFor(1000);
            late.lift();
            if (!world.reaches(node::isReady, 5000)) {
                break;
            }
        }
        acknowledgements.lift();
        finality.lift();
        world.nodes(Layer.STORAGE).forEach(node -> node.setClockSkew(0));
        world.runFor(120_000);

        assertThat(pay(1, 60_000)).as(world.describeNodes()).isInstanceOf(Answer.Settled.class);
    }

    private static boolean tellsOfFinality(SimMessage envelope) {
        return switch (envelope.message()) {
            case OrderingMessage.Cast(var vote) -> vote.statement().choice() == Vote.Choice.FINALIZE;
            case OrderingMessage.Certified(var certificate) ->
                certificate.vote().choice() == Vote.Choice.FINALIZE;
            case ChainMessage.Blocks _, ChainMessage.Tip _ -> true;
            default -> false;
        };
    }

    private Answer pay(int member, long timeoutMillis) {
        SimClient<ClientMachine> client = world.startClient(
                member, host -> new ClientMachine(keys.verifier(), member, keys.memberSigner(member), host));
        var answer = new CompletableFuture<Answer>();
        var transfer = keys.transfer(TransactionId.at(world.wallMillis(), world.random()), member, 7, 5);
        client.run(() -> client.machine().submit(transfer, timeoutMillis, answer::complete));
        world.runUntil(answer::isDone);
        return answer.resultNow();
    }
}
