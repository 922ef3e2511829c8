package granary.testbed.sim.chaos;

import granary.protocol.genesis.Layer;
import granary.protocol.port.Disk;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Disks that become full, corrupt their data, are wiped or are rolled back. All but the first count against the layer's
 * faults.
 */
final class DiskFaults {
    private DiskFaults() {}

    static void fullDisk(ChaosContext chaos) {
        for (SimNode node : chaos.someNodes()) {
            chaos.record("full-disk", node);
            node.disk().fill();
            chaos.repairLater("full disk of " + node, node.disk()::makeRoom);
        }
    }

    /** A restart often follows, because that is when most of a disk is read. */
    static void bitRot(ChaosContext chaos) {
        chaos.spend(chaos.anyLayer(), node -> {
            List<Disk.Entry> entries = node.disk().copy().entries();
            chaos.record("bit-rot", node);
            chaos.someOf(entries, chaos.random().nextInt(1, 6))
                    .forEach(entry -> node.disk().rot(entry.key().array()));
            if (chaos.random().nextBoolean()) {
                node.restart();
            }
            chaos.repairLater("unread rot of " + node, node.disk()::clearRot);
        });
    }

    static void wipe(ChaosContext chaos) {
        chaos.spend(chaos.anyLayer(), node -> replaceDisk(chaos, node, SimDisk.Copy.EMPTY, "wipe"));
    }

    /** The node is back at once, while what it said and forgot is still the latest news. */
    static void wipeAfterSpeaking(ChaosContext chaos) {
        SimNode node = chaos.anyNode();
        chaos.afterItPromises(node, () -> {
            if (chaos.budget().affords(node)) {
                chaos.record("wipe-after-speaking", node);
                node.wipe();
            }
        });
    }

    /** An operator replaces every disk of a layer, going on as soon as the last node says that it is verified. */
    static void rollingWipes(ChaosContext chaos) {
        List<SimNode> layer = chaos.world().nodes(chaos.anyLayer());
        replaceInTurn(chaos, new ArrayDeque<>(chaos.someOf(layer, layer.size())), "rolling-wipe", SimNode::wipe);
    }

    /** An operator restores every storage node from a backup in the same way, beginning just after one has signed. */
    static void rollingRestores(ChaosContext chaos) {
        List<SimNode> layer = chaos.world().nodes(Layer.STORAGE);
        var backups = new HashMap<SimNode, SimDisk.Copy>();
        layer.forEach(node -> backups.put(node, node.disk().copy()));
        var nodes = new ArrayDeque<>(chaos.someOf(layer, layer.size()));
        chaos.afterItPromises(
                nodes.element(),
                () -> replaceInTurn(
                        chaos,
                        nodes,
                        "rolling-restore",
                        node -> node.rollBack(Objects.requireNonNull(backups.get(node)))));
    }

    /** Beyond the budget, and yet harmless: all that executors hold can be computed again. */
    static void wipeAllExecutors(ChaosContext chaos) {
        chaos.record("wipe-all-executors", "execution");
        chaos.ledger().execution().forEach(SimNode::wipe);
    }

    static void rollback(ChaosContext chaos) {
        SimNode node = chaos.anyNode();
        SimDisk.Copy backup = node.disk().copy();
        chaos.later(chaos.durationMillis(), () -> {
            if (chaos.budget().affords(node)) {
                replaceDisk(chaos, node, backup, "rollback");
            }
        });
    }

    private static void replaceInTurn(
            ChaosContext chaos, Deque<SimNode> nodes, String fault, Consumer<SimNode> replace) {
        while (!nodes.isEmpty() && chaos.budget().left(nodes.element().id().layer()) > 0) {
            chaos.record(fault, nodes.element());
            replace.accept(nodes.remove());
        }
        if (!nodes.isEmpty()) {
            chaos.later(chaos.random().nextInt(1, 100), () -> replaceInTurn(chaos, nodes, fault, replace));
        }
    }

    private static void replaceDisk(ChaosContext chaos, SimNode node, SimDisk.Copy contents, String fault) {
        chaos.record(fault, node);
        node.replaceDisk(contents);
        if (chaos.random().nextBoolean()) {
            // A short chain is otherwise replayed so fast that nothing can happen meanwhile, and no snapshot is wanted.
            ProcessFaults.slowDown(chaos, node);
        }
        if (chaos.random().nextBoolean()) {
            node.start();
        } else {
            chaos.repairLater(fault + " of " + node, node::start);
        }
    }
}
