package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Pruning;
import granary.protocol.port.ImmutableFiles.Name;
import granary.storage.pack.Packs;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B3357. Holders lose the manifests of volumes whose proof files have been pruned, and every pack is sound. */
class LostManifestsTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    @KnownBug(value = "B3357", failsWith = "the manifests are mended", controls = 1)
    void thePacksMendTheManifests(int losers) {
        var packing = new PackingLedger(1, new TestGenesis(NetworkSize.SMALL).with(Pruning.withFirst(2, 0)));
        SimWorld world = packing.world;
        List<SimNode> holders = packing.ledger.storage();
        packing.payFor(2000);
        long volumes = packing.closedVolumes();
        world.runUntil(
                () -> holders.stream()
                        .allMatch(holder -> holder.monitor().metric("volumes_pruned") > volumes
                                && PackingLedger.piecesInDatabase(holder) == 0),
                120_000);
        world.runFor(1000);

        holders.forEach(SimNode::crash);
        for (SimNode holder : holders.subList(0, losers)) {
            holder.markFaulty();
            for (long volume = 0; volume < volumes; volume++) {
                holder.disk().files().remove(new Name(Packs.MANIFESTS, volume));
            }
        }
        holders.forEach(SimNode::start);

        assertThat(world.reaches(() -> holders.stream().allMatch(SimNode::isVerified), 90_000))
                .as("the manifests are mended")
                .isTrue();
    }
}
