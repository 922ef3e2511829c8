package granary.testbed.scenario.attack;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.ordering.OrderingNode;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.storage.StorageNode;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.NodeFactory;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A ledger in which the first nodes of one layer are puppets, and too many. No checker watches, because the promises
 * that they check are the ones that these scenarios show breaking.
 */
final class Takeover {
    static final long TIMEOUT_MILLIS = 60_000;

    final SimWorld world;
    final TestGenesis keys;
    final List<ScriptedMachine> puppets = new ArrayList<>();

    Takeover(NetworkSize size, Layer layer, int count) {
        world = new SimWorld(1, size);
        keys = world.keys();
        for (NodeId node : world.genesis().nodes()) {
            if (node.layer() == layer && node.index() < count) {
                puppets.add(world.scripted(node));
            } else {
                world.start(node, honest(node.layer()));
            }
        }
    }

    List<SimNode> honestNodes(Layer layer) {
        return world.nodes(layer).stream().filter(SimNode::isHonest).toList();
    }

    SimClient<ClientMachine> client(int member) {
        return world.startClient(
                member, host -> new ClientMachine(keys.verifier(), member, keys.memberSigner(member), host));
    }

    Transaction transfer(long from, long to, long amount) {
        return keys.transfer(TransactionId.at(world.wallMillis(), world.random()), from, to, amount);
    }

    Answer submit(SimClient<ClientMachine> client, Transaction transaction) {
        var answer = new CompletableFuture<Answer>();
        client.run(() -> client.machine().submit(transaction, TIMEOUT_MILLIS, answer::complete));
        world.runUntil(answer::isDone);
        return answer.resultNow();
    }

    /** The sum of a figure over the honest nodes of a layer. */
    long figure(Layer layer, String name) {
        return honestNodes(layer).stream()
                .mapToLong(node -> node.monitor().metric(name))
                .sum();
    }

    private NodeFactory honest(Layer layer) {
        return switch (layer) {
            case ORDERING -> OrderingNode::new;
            case STORAGE -> StorageNode::new;
            case EXECUTION ->
                (identity, host, disk) ->
                        new ExecutionNode(identity, host, disk, keys.accounts(), ExecutionTuning.SIMULATION);
        };
    }
}
