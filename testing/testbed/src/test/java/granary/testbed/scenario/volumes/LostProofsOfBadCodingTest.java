package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.MemberId;
import granary.protocol.port.ImmutableFiles.Name;
import granary.storage.pack.Packs;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B2560 and B2630. Every holder loses its proof files, and no choice of pieces decodes to the root of a wrongly coded batch. */
class LostProofsOfBadCodingTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @KnownBug(value = "B2630", failsWith = "the proof files are mended", controls = 1)
    void thePacksMendTheProofFiles(boolean oneLosesItsPacks) {
        var packing = new PackingLedger(1, NetworkSize.SMALL);
        SimWorld world = packing.world;
        List<SimNode> holders = packing.ledger.storage();
        var liars = new SimAdversary(world);
        liars.begin(Tactic.usual(Lie.BAD_ENCODING).with(LieVariant.PARITY_PIECE), new MemberId(2));
        world.runUntil(() -> packing.ledger.execution().getFirst().monitor().metric("void_batches") > 0);
        liars.end(Lie.BAD_ENCODING, new MemberId(2));
        world.runFor(40_000);
        holders.forEach(SimNode::restart);
        packing.ledger.awaitReady();
        world.pollUntil(
                () -> "empty databases",
                () -> holders.stream().allMatch(holder -> PackingLedger.piecesInDatabase(holder) == 0));

        holders.forEach(SimNode::crash);
        for (SimNode holder : holders) {
            SimFiles files = holder.disk().files();
            for (Name name : List.copyOf(files.durable().keySet())) {
                if (name.kind().equals(Packs.PROOFS) || (oneLosesItsPacks && holder.equals(holders.getLast()))) {
                    files.remove(name);
                }
            }
        }
        holders.forEach(SimNode::start);

        assertThat(world.reaches(() -> holders.stream().allMatch(SimNode::isReady), 35_000))
                .as("the proof files are mended")
                .isTrue();
    }
}
