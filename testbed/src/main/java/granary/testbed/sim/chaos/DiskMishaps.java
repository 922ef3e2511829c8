package granary.testbed.sim.chaos;

import granary.protocol.port.Disk;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Disks that fill, rot, vanish or go back in time. All but the first count against the layer's faults. */
final class DiskMishaps {
    private DiskMishaps() {}

    static void fullDisk(Storm storm) {
        for (SimNode node : storm.someNodes()) {
            storm.record("full-disk", node);
            node.disk().fill();
            storm.repairLater("full disk of " + node, node.disk()::makeRoom);
        }
    }

    /** A restart often follows, because that is when most of a disk is read. */
    static void bitRot(Storm storm) {
        storm.spend(storm.anyLayer(), node -> {
            List<Disk.Entry> entries = node.disk().copy().entries();
            storm.record("bit-rot", node);
            storm.someOf(entries, storm.random().nextInt(1, 6))
                    .forEach(entry -> node.disk().rot(entry.key().array()));
            if (storm.random().nextBoolean()) {
                node.restart();
            }
            storm.repairLater("unread rot of " + node, node.disk()::clearRot);
        });
    }

    static void wipe(Storm storm) {
        storm.spend(storm.anyLayer(), node -> replaceDisk(storm, node, SimDisk.Copy.EMPTY, "wipe"));
    }

    /** The node is back at once, while what it said and forgot is still the latest news. */
    static void wipeAfterSpeaking(Storm storm) {
        SimNode node = storm.anyNode();
        storm.afterItPromises(node, () -> {
            if (storm.budget().affords(node)) {
                storm.record("wipe-after-speaking", node);
                node.wipe();
            }
        });
    }

    /** An operator replaces every disk of a layer, going on as soon as the last node says that it is ready. */
    static void rollingWipes(Storm storm) {
        List<SimNode> layer = storm.world().nodes(storm.anyLayer());
        wipeInTurn(storm, new ArrayDeque<>(storm.someOf(layer, layer.size())));
    }

    /** Beyond the budget, and yet harmless: all that executors hold can be computed again. */
    static void wipeAllExecutors(Storm storm) {
        storm.record("wipe-all-executors", "execution");
        storm.ledger().execution().forEach(SimNode::wipe);
    }

    static void rollback(Storm storm) {
        SimNode node = storm.anyNode();
        SimDisk.Copy backup = node.disk().copy();
        storm.later(storm.durationMillis(), () -> {
            if (storm.budget().affords(node)) {
                replaceDisk(storm, node, backup, "rollback");
            }
        });
    }

    private static void wipeInTurn(Storm storm, Deque<SimNode> nodes) {
        while (!nodes.isEmpty() && storm.budget().left(nodes.element().id().layer()) > 0) {
            storm.record("rolling-wipe", nodes.element());
            nodes.remove().wipe();
        }
        if (!nodes.isEmpty()) {
            storm.later(storm.random().nextInt(1, 100), () -> wipeInTurn(storm, nodes));
        }
    }

    private static void replaceDisk(Storm storm, SimNode node, SimDisk.Copy contents, String mishap) {
        storm.record(mishap, node);
        node.replaceDisk(contents);
        if (storm.random().nextBoolean()) {
            // A short chain is otherwise replayed so fast that nothing can happen meanwhile, and no snapshot is wanted.
            ProcessMishaps.slowDown(storm, node);
        }
        if (storm.random().nextBoolean()) {
            node.start();
        } else {
            storm.repairLater(mishap + " of " + node, node::start);
        }
    }
}
