package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Signed;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.state.Attestation;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testkit.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What no peer can give back must outlive an executor's database. */
@Slow
class LostDatabaseTest {
    private static final int VOLUME_BLOCKS = 8;
    private static final byte[] HEADER_KEY = {0, 0};

    private final AgedLayer aged = new AgedLayer(VOLUME_BLOCKS, 3);
    private final SimNode node = aged.node;
    private final QueryClient auditor = aged.layer.inquirer(2);

    /** B2249. */
    @Test
    void attestationsOfOpenAndClosedVolumesAreStillServedAfterDamage() {
        aged.world.runFor(50_000);
        List<Signed<Attestation>> before = auditor.rootsOf(node);

        recoverFromASnapshot(this::damage);

        assertThat(auditor.rootsOf(node).stream().filter(before::contains).count())
                .isEqualTo(before.size());
    }

    /** B2249. Another run of the network stands for a branch that a recovery gave up. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAttestationsOfItsOwnChainAreServedFromOldFiles(boolean wereSetAside) {
        var other = new AgedLayer(VOLUME_BLOCKS, 3);
        other.layer.order(other.layer.transfer(3, 4, 1));
        other.world.runFor(30_000);
        aged.world.runFor(50_000);

        recoverFromASnapshot(() -> {
            node.rollBack(other.node.disk().copy().onlyFiles());
            node.crash();
            for (Name name : wereSetAside ? AgedLayer.listed(other.node, "attestations") : List.<Name>of()) {
                SimFiles files = node.disk().files();
                files.tamper(
                        name.aside(Name.COPIES / 2),
                        files.durable().get(name).bytes().array());
                files.remove(name);
            }
            node.start();
        });

        assertThat(auditor.rootsOf(node).stream().map(Signed::statement))
                .anyMatch(root -> root.height() == aged.earlyHeight)
                .allMatch(root -> root.equals(aged.layer.blockAt(root.height()).attestation()));
    }

    /** B2350. */
    @Test
    void evidenceOutlivesADamagedDatabaseAndFalseEvidenceDoesNot() {
        aged.world.runFor(2000);
        Attestation truth = aged.layer.blockAt(aged.earlyHeight).attestation();
        var lie = new Attestation(truth.height(), truth.block(), truth.timeMillis(), Hash.ZERO, truth.resultsRoot());
        NodeIdentity liar = aged.layer.executor(1).identity();
        NodeIdentity honest = aged.layer.executor(2).identity();
        var proof = new Evidence.ConflictingRoots(liar.signed(truth), liar.signed(lie));
        aged.layer.executor(1).markFaulty();
        node.markFaulty();
        node.crash();
        for (Evidence item :
                List.of(proof, new Evidence.ConflictingRoots(honest.signed(truth), honest.signed(truth)))) {
            byte[] label = new LayoutWriter()
                    .u8(0)
                    .u8(1)
                    .text(item.offender())
                    .text("ConflictingRoots")
                    .toArray();
            node.disk()
                    .tamper(new Writes()
                            .put(label, new byte[0])
                            .put(new LayoutWriter().u8(0).u8(2).raw(label).toArray(), item.encode()));
        }

        damage();
        aged.world.runFor(5000);

        assertThat(node.disk().hasRot()).isFalse();
        assertThat(auditor.evidenceOf(node)).containsExactly(proof);
    }

    private void damage() {
        node.disk().writeBack();
        node.crash();
        node.disk().rot(HEADER_KEY);
        node.start();
    }

    /** Without batches the node cannot run the old blocks, and sign them again. */
    private void recoverFromASnapshot(Runnable loss) {
        SimNetwork.Rule noBatches = aged.world
                .links()
                .drop(sent -> sent.to().equals(node) && sent.carries(StorageMessage.PiecesAnswer.class));
        loss.run();
        aged.awaitMetric(node, "snapshot.adopted", 1);
        noBatches.lift();
        aged.world.runFor(20_000);
    }
}
