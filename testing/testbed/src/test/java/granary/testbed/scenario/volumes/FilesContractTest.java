package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.HistoryFolder;
import granary.storage.StorageNode;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** The real files and the simulated ones both tell absent, unavailable and damaged files apart. */
class FilesContractTest {
    private static final Name NAME = new Name("packs", 7);
    private static final byte[] BYTES = {1, 2, 3};

    private record Faults(Executable makeUnavailable, Executable makeAvailable, Executable damage, Executable remove) {}

    /** B2061. A link to a disk that is not mounted cannot be opened even by root. */
    @Test
    void onARealDisk(@TempDir Path dir) throws Throwable {
        Path file = dir.resolve("files/packs/0/7");
        Path away = dir.resolve("away");
        try (DataFolder folder = DataFolder.hold(dir, Layer.STORAGE);
                HistoryFolder files = folder.openFiles()) {
            check(
                    files,
                    new Faults(
                            () -> {
                                Files.move(file, away);
                                Files.createSymbolicLink(file, dir.resolve("unmounted"));
                            },
                            () -> Files.move(away, file, StandardCopyOption.REPLACE_EXISTING),
                            () -> Files.write(file, new byte[0]),
                            () -> Files.delete(file)));
        }
    }

    @Test
    void onASimulatedDisk() throws Throwable {
        var ports = new ArrayList<ImmutableFiles>();
        var world = new SimWorld(1, NetworkSize.SMALL);
        SimNode node = world.start(NodeId.storage(0), (identity, host, disk) -> {
            ports.add(disk.files());
            return new StorageNode(identity, host, disk);
        });
        SimFiles files = node.disk().files();

        check(
                ports.getFirst(),
                new Faults(
                        () -> files.setAvailable(NAME, false),
                        () -> files.setAvailable(NAME, true),
                        () -> files.rot(NAME, 0),
                        () -> files.remove(NAME)));
    }

    private static void check(ImmutableFiles files, Faults faults) throws Throwable {
        ImmutableFiles.Draft draft = files.create(NAME);
        draft.append(BYTES);
        draft.sync().close();
        assertThat(stateIn(files)).isEqualTo("absent");
        draft.publish();
        assertThat(stateIn(files)).isEqualTo("sound");
        faults.makeUnavailable().execute();
        assertThat(stateIn(files)).isEqualTo("unavailable");
        faults.makeAvailable().execute();
        assertThat(stateIn(files)).isEqualTo("sound");
        faults.damage().execute();
        assertThat(stateIn(files)).isEqualTo("damaged");
        faults.remove().execute();
        assertThat(stateIn(files)).isEqualTo("absent");
    }

    private static String stateIn(ImmutableFiles files) {
        try (ImmutableFiles.Reader file = files.open(NAME)) {
            assertThat(files.numbers(NAME.kind(), 0, 10)).hasSize(file == null ? 0 : 1);
            if (file == null) {
                return "absent";
            }
            boolean isSound = Arrays.equals(file.read(0, BYTES.length), BYTES);
            return isSound ? "sound" : file.isAvailable() ? "damaged" : "unavailable";
        }
    }
}
