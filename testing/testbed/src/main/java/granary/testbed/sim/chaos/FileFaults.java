package granary.testbed.sim.chaos;

import granary.protocol.genesis.Layer;
import granary.protocol.port.ImmutableFiles;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.check.PackedHistory;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.function.Consumer;

/** Faults in the files of closed history, and at each step of writing them. Rot and deletion count against the layer's faults. */
final class FileFaults {
    private static final List<Consumer<ChaosContext>> FAULTS = List.of(
            FileFaults::crashAtStep,
            FileFaults::crashAtStep,
            FileFaults::tornDraft,
            FileFaults::noRoom,
            FileFaults::rot,
            FileFaults::deletion,
            FileFaults::halfRestored);

    private FileFaults() {}

    static void planWithin(ChaosContext chaos, long millis) {
        for (int strikes = chaos.random().nextInt(2, 8); strikes > 0; strikes--) {
            chaos.later(
                    chaos.random().nextLong(millis), () -> chaos.oneOf(FAULTS).accept(chaos));
        }
    }

    /** Once the faults have ended, the sound holders' files alone must give every volume that was closed at this height. */
    static void demandPackedHistory(Simulation ledger, List<SimNode> sound, long sealedHeight) {
        long closed = ledger.world().genesis().volumes().closedAt(sealedHeight);
        List<SimNode> holders =
                sound.stream().filter(node -> node.isIn(Layer.STORAGE)).toList();
        if (closed > 0) {
            PackedHistory packs = ledger.checkers().packs();
            ledger.world()
                    .pollUntil(
                            () -> "sound packs of " + closed + " volumes",
                            () -> holders.stream().allMatch(node -> packs.hasPacked(node, closed)));
            packs.rebuildFrom(
                    holders.reversed().subList(0, ledger.world().genesis().piecesNeeded()), closed);
        }
    }

    private static void crashAtStep(ChaosContext chaos) {
        for (SimNode node : someNodes(chaos)) {
            node.disk().files().at(chaos.oneOf(List.of(SimFiles.Step.values())), () -> {
                chaos.record("power-cut-while-writing-a-file", node);
                node.cutPower();
                chaos.repairLater("power cut of " + node, node::start);
            });
            chaos.repairLater("waiting power cut of " + node, node.disk().files()::disarm);
        }
    }

    private static void tornDraft(ChaosContext chaos) {
        for (SimNode node : someNodes(chaos)) {
            chaos.record("torn-draft", node);
            node.disk().files().tearNextDraft();
            chaos.repairLater("tearing disk of " + node, node.disk().files()::disarm);
        }
    }

    private static void noRoom(ChaosContext chaos) {
        for (SimNode node : someNodes(chaos)) {
            chaos.record("no-room-for-files", node);
            node.disk().files().setRoom(0);
            chaos.repairLater(
                    "crowded disk of " + node, () -> node.disk().files().setRoom(Long.MAX_VALUE));
        }
    }

    private static void rot(ChaosContext chaos) {
        chaos.spend(
                someLayer(chaos),
                node -> someFilesOf(chaos, node).forEach(name -> {
                    chaos.record("rotten-file", node);
                    node.disk()
                            .files()
                            .rot(
                                    name,
                                    chaos.random().nextBoolean()
                                            ? -1
                                            : chaos.random().nextInt());
                }));
    }

    private static void deletion(ChaosContext chaos) {
        chaos.spend(someLayer(chaos), node -> {
            chaos.record("deleted-files", node);
            node.crash();
            someFilesOf(chaos, node).forEach(node.disk().files()::remove);
            node.rollBack(node.disk().copy());
        });
    }

    /** Only the database, or only the files, are put back from a backup. */
    private static void halfRestored(ChaosContext chaos) {
        SimNode node = someNodes(chaos).getFirst();
        SimDisk.Copy backup = node.disk().copy();
        chaos.later(chaos.durationMillis(), () -> {
            if (chaos.budget().affords(node)) {
                chaos.record("half-restored", node);
                SimDisk.Copy present = node.disk().copy();
                node.rollBack(
                        chaos.random().nextBoolean()
                                ? new SimDisk.Copy(backup.entries(), present.files())
                                : new SimDisk.Copy(present.entries(), backup.files()));
            }
        });
    }

    /** Only storage's files cannot be computed again, so they get most of the faults. */
    private static Layer someLayer(ChaosContext chaos) {
        return chaos.random().nextBoolean() ? Layer.STORAGE : chaos.anyLayer();
    }

    private static List<SimNode> someNodes(ChaosContext chaos) {
        List<SimNode> layer = chaos.world().nodes(someLayer(chaos));
        return chaos.someOf(layer, chaos.random().nextInt(1, layer.size() + 1));
    }

    private static List<ImmutableFiles.Name> someFilesOf(ChaosContext chaos, SimNode node) {
        List<ImmutableFiles.Name> all =
                List.copyOf(node.disk().files().durable().keySet());
        return chaos.someOf(all, Math.min(all.size(), chaos.random().nextInt(1, 5)));
    }
}
