package granary.testbed.scenario.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.execution.checkpoint.CheckpointFile;
import granary.member.audit.AuditReplay;
import granary.member.audit.AuditStart;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.rows.FileCatalogue;
import granary.protocol.rows.RowFileWriter;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.runtime.disk.HistoryFile;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.ClaimWorkload;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditFromCheckpointTest {
    private final Simulation ledger = new Simulation(3, new TestGenesis(NetworkSize.SMALL).withVolumeBlocks(1))
            .start()
            .awaitReady();
    private final SimWorld world = ledger.world();
    private final Signer auditor = Ed25519.SCHEME.signer(new byte[32]);

    @TempDir
    Path folder;

    @Test
    @Slow
    void everyCheckpointLeadsAcrossAnEpochToThePresentSealAndToTheNextCheckpoint() throws IOException {
        // Some of the workload's transactions have an outcome only once their id's window has closed.
        world.allowWaitsOf(2 * world.genesis().timing().idWindowMillis());
        var workload = new Workload(ledger).start(300);
        new ClaimWorkload(ledger, workload).start(100);
        world.runFor(18_000);
        SimNode newcomer =
                ledger.replacing(List.of(NodeId.execution(1), NodeId.ordering(2))).enact().newcomers().stream()
                        .filter(node -> node.isIn(Layer.EXECUTION))
                        .findFirst()
                        .orElseThrow();
        world.runFor(18_000);
        workload.finish();
        List<ImmutableFiles.Name> names =
                FileCatalogue.FILED.between(newcomer.disk().inspect(), CheckpointFile.KIND, 0, Long.MAX_VALUE, 100);
        Seal seal = ledger.save(ledger.transfer(1, 2, 3)).receipt().seal();

        assertThat(names)
                .map(ImmutableFiles.Name::number)
                .contains(128L, 256L, world.epoch().start().height());
        for (int i = 0; i < names.size(); i++) {
            AuditStart start = startAt(fileOf(newcomer, names.get(i)), auditor);
            assertThat(start.unauditedHeight()).isEqualTo(names.get(i).number());
            assertThat(replay(start, seal.height())).isEqualTo(seal.attestation());
            if (i > 0) {
                AuditStart earlier = startAt(fileOf(newcomer, names.get(i - 1)), auditor);
                replay(earlier, names.get(i).number());
                assertThat(partsOf(write(earlier))).isEqualTo(partsOf(fileOf(newcomer, names.get(i))));
            }
        }
    }

    @Test
    void anAuditorsOwnCheckpointRestsOnGenesisForThatAuditorAlone() throws IOException {
        ledger.save(ledger.note(1, world.keys().memberSigner(1), 7));
        Seal first = ledger.save(ledger.transfer(1, 2, 3)).receipt().seal();
        Seal second = ledger.save(ledger.transfer(1, 2, 4)).receipt().seal();
        AuditStart fromGenesis =
                AuditStart.atGenesis(world.genesis(), world.keys().accounts(), true);
        replay(fromGenesis, first.height());

        AuditStart own = startAt(write(fromGenesis), auditor);
        AuditStart anothers = startAt(write(fromGenesis), Ed25519.SCHEME.signer(new Hash(1, 2, 3, 4).encode()));

        assertThat(own.unauditedHeight()).isZero();
        assertThat(anothers.unauditedHeight()).isEqualTo(first.height());
        assertThat(replay(anothers, second.height())).isEqualTo(second.attestation());
        assertThat(startAt(write(anothers), auditor).unauditedHeight()).isEqualTo(first.height());
    }

    @Test
    void aCheckpointWithAnyPartAlteredIsRefused() throws IOException {
        ledger.save(ledger.note(1, world.keys().memberSigner(1), 7));
        AuditStart start = AuditStart.atGenesis(world.genesis(), world.keys().accounts(), true);
        replay(start, ledger.save(ledger.transfer(1, 2, 3)).height());
        List<Bytes> parts = partsOf(write(start));

        assertThat(parts)
                .as("the head, the register, records, results and keys")
                .hasSize(5);
        for (int altered = 0; altered < parts.size(); altered++) {
            ImmutableFiles.Draft draft = HistoryFile.create(folder.resolve("altered"), CheckpointFile.nameAt(1));
            var rows = new RowFileWriter(draft);
            for (int number = 0; number < parts.size(); number++) {
                byte[] part = parts.get(number).array().clone();
                part[part.length - 10] ^= (byte) (number == altered ? 1 : 0);
                rows.add(new LayoutWriter().i32(number).toArray(), part);
            }
            rows.finish(world.genesis().network());
            var file = new CheckpointFile(draft.sync(), world.genesis().network());

            assertThatThrownBy(() -> startAt(file, auditor)).isInstanceOf(MalformedException.class);
        }
    }

    private CheckpointFile fileOf(SimNode executor, ImmutableFiles.Name name) {
        return new CheckpointFile(
                executor.disk().inspect().files().open(name), world.genesis().network());
    }

    private AuditStart startAt(CheckpointFile file, Signer key) {
        try (file) {
            return AuditStart.atCheckpoint(file, world.genesis(), Ed25519.SCHEME, key.publicKey(), true);
        }
    }

    private CheckpointFile write(AuditStart finished) throws IOException {
        Path path = folder.resolve("own");
        assertThat(finished.writeCheckpoint(HistoryFile.create(path, CheckpointFile.nameAt(1)), auditor))
                .isTrue();
        return new CheckpointFile(HistoryFile.open(path), world.genesis().network());
    }

    private static List<Bytes> partsOf(CheckpointFile file) {
        try (file) {
            return Stream.iterate(0, number -> number + 1)
                    .map(file::part)
                    .takeWhile(Optional::isPresent)
                    .map(part -> Bytes.wrap(part.orElseThrow()))
                    .toList();
        }
    }

    private Attestation replay(AuditStart start, long height) {
        var reached = new ArrayList<>(List.of(start.head().attestation()));
        SimClient<AuditReplay> client = world.startClient(0, host -> {
            AuditReplay replay = start.replay(
                    world.keys().verifier().in(host.membership().epoch()),
                    host,
                    block -> reached.add(block.attestation()));
            replay.runTo(height);
            return replay;
        });
        world.runUntil(() -> reached.getLast().height() == height);
        client.crash();
        return reached.getLast();
    }
}
