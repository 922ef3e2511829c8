package granary.testbed.sim.chaos;

import granary.client.ClientMachine;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.register.LeafRange;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes nodes and clients Byzantine. These never recover, and go on lying after the other faults of a chaos run have
 * ended.
 */
final class ByzantineFaults {
    /** A flood or a hoard costs as much to simulate as many whole runs. */
    private static final int FLOOD_RARITY = 4;

    private ByzantineFaults() {}

    /** Two honest machines with one key, each of which is heard by its own part of the network. */
    static void twins(ChaosContext chaos) {
        chaos.spend(chaos.anyLayer(), node -> {
            chaos.record("twins", node);
            divideAudience(chaos, node, node.startTwin());
        });
    }

    /** One of the named lies, told by as many conspirators as the layer can bear. Half the time they never stop. */
    static void lie(ChaosContext chaos) {
        Lie lie = chaos.anyLie();
        if (!isCostly(lie) || chaos.random().nextInt(FLOOD_RARITY) == 0) {
            tell(chaos, lie);
        }
    }

    /** Any number of members tell a lie. No layer's budget bounds how many may. */
    static void lyingMembers(ChaosContext chaos) {
        Lie lie = chaos.oneOf(Lie.OF_MEMBERS);
        if (isCostly(lie) && chaos.random().nextInt(FLOOD_RARITY) != 0) {
            return;
        }
        Tactic tactic = Tactic.draw(lie, chaos.random());
        // Member 0 stays out of it, so that somebody is left to whom the ledger owes its service.
        List<MemberId> others =
                IntStream.range(1, TestGenesis.MEMBERS).mapToObj(MemberId::new).toList();
        List<MemberId> liars = chaos.someOf(others, chaos.random().nextInt(1, TestGenesis.MEMBERS));
        liars.forEach(liar -> chaos.adversary().begin(tactic, liar));
        chaos.repairLater(
                "lie " + tactic, () -> liars.forEach(liar -> chaos.adversary().end(lie, liar)));
    }

    private static boolean isCostly(Lie lie) {
        return lie == Lie.FLOOD || lie == Lie.HOARD;
    }

    static void tell(ChaosContext chaos, Lie lie) {
        List<SimNode> liars = chaos.conspirators(lie.layer());
        Tactic tactic = Tactic.draw(lie, chaos.random());
        liars.forEach(liar -> chaos.adversary().begin(tactic, liar));
        if (isCostly(lie) || chaos.random().nextBoolean()) {
            chaos.repairLater(
                    "lie " + lie, () -> liars.forEach(liar -> chaos.adversary().end(lie, liar)));
        }
    }

    static void orphaningLeader(ChaosContext chaos) {
        chaos.spend(Layer.ORDERING, node -> {
            chaos.record("orphaning-leader", node);
            ForkingLeader.possess(node, chaos);
        });
    }

    static void garblingNode(ChaosContext chaos) {
        chaos.spend(chaos.anyLayer(), node -> {
            chaos.record("garbling-node", node);
            MessageCorruptor.possess(node, chaos);
        });
    }

    /** A member's client that submits, watches and reads, but whose messages are garbled. */
    static void garblingClient(ChaosContext chaos) {
        SimWorld world = chaos.world();
        SimClient<ClientMachine> client = world.startClient(
                0,
                host -> new ClientMachine(
                        world.keys().verifier(), 0, world.keys().memberSigner(0), host));
        chaos.record("garbling-client", client);
        MessageCorruptor.possess(client, chaos);
        for (int call = 0; call < 5; call++) {
            chaos.later(
                    chaos.durationMillis(),
                    () -> client.run(() -> {
                        client.machine().submit(chaos.ledger().transfer(0, 1, 1), 2_000, _ -> {});
                        client.machine().read(LeafRange.of(0), 2_000, _ -> {});
                    }));
        }
    }

    private static void divideAudience(ChaosContext chaos, SimNode one, SimNode other) {
        var deafToOne = new ArrayList<SimProcess>();
        var deafToOther = new ArrayList<SimProcess>();
        for (SimProcess process : chaos.world().processes()) {
            switch (chaos.random().nextInt(4)) {
                case 0 -> deafToOne.add(process);
                case 1 -> deafToOther.add(process);
                default -> {}
            }
        }
        SimNetwork.Rule first = chaos.world().links().partition(List.of(one), deafToOne);
        SimNetwork.Rule second = chaos.world().links().partition(List.of(other), deafToOther);
        chaos.later(chaos.random().nextInt(200, 4_000), () -> {
            first.lift();
            second.lift();
            divideAudience(chaos, one, other);
        });
    }
}
