package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.storage.store.StorageTable;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.check.PackedHistory;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.stream.Stream;

/** A ledger with short volumes, whose members keep paying. */
final class PackingLedger {
    static final int VOLUME_BLOCKS = 8;

    final Simulation ledger;
    final SimWorld world;
    private final PackedHistory packs;

    PackingLedger(long seed, NetworkSize size) {
        this(seed, new TestGenesis(size));
    }

    PackingLedger(long seed, TestGenesis genesis) {
        ledger = new Simulation(seed, genesis.withVolumeBlocks(VOLUME_BLOCKS))
                .start()
                .awaitReady();
        world = ledger.world();
        packs = ledger.checkers().packs();
        world.allowWaitsOf(40_000);
    }

    /** Saves one transfer after another, each within two seconds. */
    void payFor(long millis) {
        for (long endMillis = world.elapsedMillis() + millis; world.elapsedMillis() < endMillis; ) {
            long sentMillis = world.elapsedMillis();
            int payer = world.random().nextInt(TestGenesis.MEMBERS);
            ledger.save(ledger.transfer(payer, payer + 1, 1));
            assertThat(world.elapsedMillis() - sentMillis).isLessThan(2000);
        }
    }

    /** Waits until these nodes have sound packs of every volume that has ended by now, and returns how many those are. */
    long awaitPacked(List<SimNode> nodes) {
        long closed = closedVolumes();
        world.pollUntil(() -> closed + " packs", () -> nodes.stream().allMatch(node -> packs.hasPacked(node, closed)));
        return closed;
    }

    long closedVolumes() {
        return world.genesis()
                .volumes()
                .closedAt(ledger.checkers().chain().tip().height());
    }

    /** All history must follow from the node's files, with those of just enough others. */
    void demandHistoryWith(SimNode node) {
        ledger.awaitReady();
        List<SimNode> some = Stream.concat(
                        Stream.of(node), ledger.storage().stream().filter(other -> other.isHonest() && other.isUp()))
                .distinct()
                .limit(world.genesis().piecesNeeded())
                .toList();
        assertThat(packs.rebuildFrom(some, awaitPacked(some))).isPositive();
    }

    /** Waits until the packs have the only pieces. The restart empties the caches, which would still serve them. */
    void awaitSwept() {
        world.pollUntil(
                () -> "empty databases",
                () -> ledger.storage().stream().allMatch(holder -> piecesInDatabase(holder) == 0));
        awaitPacked(ledger.storage());
        ledger.storage().forEach(SimNode::restart);
        ledger.awaitReady();
    }

    static int piecesInDatabase(SimNode node) {
        return node.disk()
                .inspect()
                .scan(StorageTable.PIECES.first(), StorageTable.PIECES.end(), Integer.MAX_VALUE)
                .size();
    }
}
