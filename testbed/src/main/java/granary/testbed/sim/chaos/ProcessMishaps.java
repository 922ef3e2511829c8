package granary.testbed.sim.chaos;

import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.ledger.CheckedClient;
import java.util.ArrayList;
import java.util.List;

/** Processes that die, freeze or lose track of time. Any number may, since none of this may cost more than time. */
final class ProcessMishaps {
    private static final long HOUR_MILLIS = 3_600_000;

    private ProcessMishaps() {}

    static void crash(Storm storm) {
        storm.someNodes().forEach(node -> crash(storm, node, "crash"));
    }

    /** The worst moment: the node has just told others something, and loses all that it has not synced. */
    static void crashAfterSpeaking(Storm storm) {
        SimNode node = storm.anyNode();
        storm.afterItPromises(node, () -> {
            storm.record("crash-after-speaking", node);
            node.cutPower();
            node.start();
        });
    }

    /** Interrupts recovery again and again, by choice that of a node that has lost its disk. */
    static void crashLoop(Storm storm) {
        List<SimNode> recovering = storm.budget().spentOn(storm.anyLayer());
        SimNode node = recovering.isEmpty() ? storm.anyNode() : storm.oneOf(recovering);
        long delayMillis = 0;
        for (int crashes = storm.random().nextInt(2, 7); crashes > 0; crashes--) {
            storm.later(delayMillis, () -> {
                storm.record("crash-loop", node);
                node.restart();
            });
            delayMillis += storm.durationMillis() / 8;
        }
    }

    static void powerLoss(Storm storm) {
        storm.record("power-loss", "all nodes");
        storm.world().nodes().forEach(SimNode::cutPower);
        storm.repairLater(
                "power-loss",
                () -> storm.world()
                        .nodes()
                        .forEach(node -> storm.later(storm.random().nextInt(500), node::start)));
    }

    static void pause(Storm storm) {
        List<? extends SimProcess> victims = storm.random().nextInt(8) == 0
                ? List.of(storm.oneOf(storm.ledger().clients()).process())
                : storm.someNodes();
        storm.record("pause", victims);
        victims.forEach(SimProcess::pause);
        storm.repairLater("pause of " + victims, () -> victims.forEach(SimProcess::resume));
    }

    /** Its tasks and its disk take far longer than its peers', so it lags without ever being silent. */
    static void slowNode(Storm storm) {
        storm.someNodes().forEach(node -> slowDown(storm, node));
    }

    static void slowDown(Storm storm, SimNode node) {
        int factor = 10 << storm.random().nextInt(5);
        storm.record("slow-node", node + " by " + factor + " times");
        node.setSlowdown(factor);
        storm.repairLater("slowness of " + node, () -> node.setSlowdown(1));
    }

    static void clockSkew(Storm storm) {
        var victims = new ArrayList<SimProcess>(storm.someNodes());
        victims.add(storm.oneOf(storm.ledger().clients()).process());
        boolean together = storm.random().nextBoolean();
        long sharedMillis = storm.random().nextLong(-3_000, 3_000);
        for (SimProcess victim : victims) {
            skew(storm, victim, together ? sharedMillis : storm.random().nextLong(-3_000, 3_000), "clock-skew");
        }
    }

    /**
     * A quorum of clocks an hour ahead would carry ledger time with them, and the ledger would then rightly wait out that
     * hour. So only one in each layer is ever that wrong.
     */
    static void wildClock(Storm storm) {
        SimNode node = storm.world().nodes(storm.anyLayer()).getFirst();
        skew(storm, node, storm.random().nextLong(-HOUR_MILLIS, HOUR_MILLIS), "wild-clock");
    }

    /** Every member at once, so that batches and blocks fill and queues are met. */
    static void rush(Storm storm) {
        int actions = 20 << storm.random().nextInt(4);
        storm.record("rush", actions);
        storm.workload().rush(actions);
    }

    static void clientRestart(Storm storm) {
        CheckedClient client = storm.oneOf(storm.ledger().clients());
        storm.record("client-restart", client.process());
        client.restart();
    }

    private static void crash(Storm storm, SimNode node, String mishap) {
        if (node.isUp()) {
            storm.record(node.disk().hasUnsyncedWrites() ? "crash-with-torn-tail" : mishap, node);
            node.crash();
            storm.repairLater("crash of " + node, node::start);
        }
    }

    private static void skew(Storm storm, SimProcess victim, long millis, String mishap) {
        storm.record(mishap, victim + " by " + millis + " ms");
        victim.setClockSkew(millis);
        storm.repairLater(
                "skew of " + victim, () -> victim.setClockSkew(storm.random().nextInt(-30, 31)));
    }
}
