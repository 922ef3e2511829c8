package granary.testbed.sim.chaos;

import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.ledger.CheckedClient;
import java.util.ArrayList;
import java.util.List;

/** Processes that die, freeze or lose track of time. Any number may, since none of this may cost more than time. */
final class ProcessFaults {
    private static final long HOUR_MILLIS = 3_600_000;

    private ProcessFaults() {}

    /** None, some or all of the nodes find their machines crowded. That is no fault, so the last change outlasts the storm. */
    static void changePace(ChaosContext chaos) {
        int quarters = chaos.random().nextInt(5);
        chaos.record("crowd", quarters + " nodes in 4");
        chaos.world().nodes().forEach(node -> node.setCrowded(chaos.random().nextInt(4) < quarters));
    }

    static void crash(ChaosContext chaos) {
        chaos.someNodes().forEach(node -> crash(chaos, node, "crash"));
    }

    /** The worst moment: the node has just told others something, and loses all that it has not synced. */
    static void crashAfterSpeaking(ChaosContext chaos) {
        SimNode node = chaos.anyNode();
        chaos.afterItPromises(node, () -> {
            chaos.record("crash-after-speaking", node);
            node.cutPower();
            node.start();
        });
    }

    /** Interrupts recovery again and again, by choice that of a node that has lost its disk. */
    static void crashLoop(ChaosContext chaos) {
        List<SimNode> recovering = chaos.budget().spentOn(chaos.anyLayer());
        SimNode node = recovering.isEmpty() ? chaos.anyNode() : chaos.oneOf(recovering);
        long delayMillis = 0;
        for (int crashes = chaos.random().nextInt(2, 7); crashes > 0; crashes--) {
            chaos.later(delayMillis, () -> {
                chaos.record("crash-loop", node);
                node.restart();
            });
            delayMillis += chaos.durationMillis() / 8;
        }
    }

    static void powerLoss(ChaosContext chaos) {
        chaos.record("power-loss", "all nodes");
        chaos.world().nodes().forEach(SimNode::cutPower);
        chaos.repairLater(
                "power-loss",
                () -> chaos.world()
                        .nodes()
                        .forEach(node -> chaos.later(chaos.random().nextInt(500), node::start)));
    }

    static void pause(ChaosContext chaos) {
        List<? extends SimProcess> victims = chaos.random().nextInt(8) == 0
                ? List.of(chaos.oneOf(chaos.ledger().clients()).process())
                : chaos.someNodes();
        chaos.record("pause", victims);
        victims.forEach(SimProcess::pause);
        chaos.repairLater("pause of " + victims, () -> victims.forEach(SimProcess::resume));
    }

    /** Its tasks and its disk take far longer than its peers', so it lags without ever being silent. */
    static void slowNode(ChaosContext chaos) {
        chaos.someNodes().forEach(node -> slowDown(chaos, node));
    }

    static void slowDown(ChaosContext chaos, SimNode node) {
        int factor = 10 << chaos.random().nextInt(5);
        chaos.record("slow-node", node + " by " + factor + " times");
        node.setSlowdown(factor);
        chaos.repairLater("slowness of " + node, () -> node.setSlowdown(1));
    }

    static void clockSkew(ChaosContext chaos) {
        var victims = new ArrayList<SimProcess>(chaos.someNodes());
        victims.add(chaos.oneOf(chaos.ledger().clients()).process());
        boolean together = chaos.random().nextBoolean();
        long sharedMillis = chaos.random().nextLong(-3_000, 3_000);
        for (SimProcess victim : victims) {
            skew(chaos, victim, together ? sharedMillis : chaos.random().nextLong(-3_000, 3_000), "clock-skew");
        }
    }

    /**
     * A quorum of clocks an hour ahead would carry ledger time with them, and the ledger would then rightly wait out that
     * hour. So only one in each layer is ever that wrong.
     */
    static void wildClock(ChaosContext chaos) {
        SimNode node = chaos.world().nodes(chaos.anyLayer()).getFirst();
        skew(chaos, node, chaos.random().nextLong(-HOUR_MILLIS, HOUR_MILLIS), "wild-clock");
    }

    /** Every member at once, so that batches and blocks fill and queues are met. */
    static void rush(ChaosContext chaos) {
        int actions = 20 << chaos.random().nextInt(4);
        chaos.record("rush", actions);
        chaos.workload().rush(actions);
    }

    static void clientRestart(ChaosContext chaos) {
        CheckedClient client = chaos.oneOf(chaos.ledger().clients());
        chaos.record("client-restart", client.process());
        client.restart();
    }

    private static void crash(ChaosContext chaos, SimNode node, String fault) {
        if (node.isUp()) {
            chaos.record(node.disk().hasUnsyncedWrites() ? "crash-with-torn-tail" : fault, node);
            node.crash();
            chaos.repairLater("crash of " + node, node::start);
        }
    }

    private static void skew(ChaosContext chaos, SimProcess victim, long millis, String fault) {
        chaos.record(fault, victim + " by " + millis + " ms");
        victim.setClockSkew(millis);
        chaos.repairLater(
                "skew of " + victim, () -> victim.setClockSkew(chaos.random().nextInt(-30, 31)));
    }
}
