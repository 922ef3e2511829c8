package granary.runtime;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Writes;
import granary.runtime.disk.DiskFailedException;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node's disk is missing for a while, and comes back whole. Renaming a folder stands for mounting and unmounting. */
@Timeout(180)
@Slow
class LateMountTest {
    private static final NodeId NODE = NodeId.storage(0);
    private static final byte[] KEY = {1};
    private static final byte[] VALUE = {42};

    private Loopback net;
    private Path mountPoint;
    private Path unmounted;
    private Path covered;

    /** The node has run a few times, so that its value is in a table. */
    @BeforeEach
    void create(@TempDir Path dir) {
        net = new Loopback(dir);
        mountPoint = net.dataDir(NODE);
        unmounted = dir.resolve("unmounted");
        covered = dir.resolve("covered");
        NodeHost.createData(net.genesis, NODE, mountPoint);
        for (int run = 0; run < 3; run++) {
            Loopback.Node node = net.start(NODE);
            node.nextIncarnation().sync(run == 0 ? new Writes().put(KEY, VALUE) : new Writes().put(VALUE, VALUE));
            node.host().close();
        }
    }

    @AfterEach
    void close() {
        net.close();
    }

    @Test
    void aNodeThatStartedBeforeItsDiskWasMountedLeavesThatDiskAloneWhenItStops() throws IOException {
        Files.move(mountPoint, unmounted);
        Files.createDirectory(mountPoint);
        Loopback.Node early = net.start(NODE);
        early.nextIncarnation().sync(new Writes().put(VALUE, VALUE));

        Files.move(mountPoint, covered);
        Files.move(unmounted, mountPoint);
        early.host().close();

        assertThat(net.start(NODE).nextIncarnation().disk.get(KEY))
                .as("the value that was synced to the disk")
                .isEqualTo(VALUE);
    }

    @Test
    void aHaltedNodeWaitsForItsFolderAndDoesNotMakeAnEmptyOne() throws Exception {
        Loopback.Node node = net.start(NODE);
        Probe before = node.nextIncarnation();

        Files.move(mountPoint, unmounted);
        before.run(() -> {
            throw new DiskFailedException("Input/output error");
        });
        await(() -> net.status(NODE).status().state() == NodeStatus.State.HALTED || Files.exists(mountPoint));

        assertThat(node.incarnations().poll(5, TimeUnit.SECONDS))
                .as("a machine that started on an empty disk, while the real one was being mended")
                .isNull();

        Files.move(unmounted, mountPoint);
        assertThat(node.nextIncarnation().disk.get(KEY)).isEqualTo(VALUE);
    }

    @Test
    void aNodeThatWritesNothingAlsoMovesToTheDiskThatIsMountedOverItsFolder() throws IOException {
        Files.move(mountPoint, unmounted);
        Loopback.Node early = net.start(NODE);
        early.nextIncarnation().sync(new Writes().put(VALUE, VALUE));

        Files.move(mountPoint, covered);
        Files.move(unmounted, mountPoint);

        assertThat(early.nextIncarnation().disk.get(KEY)).isEqualTo(VALUE);
    }

    @Test
    void aRunningNodeMovesToTheDiskThatIsMountedOverItsFolder() throws IOException {
        Files.move(mountPoint, unmounted);
        Loopback.Node early = net.start(NODE);
        Probe onTheMountPoint = early.nextIncarnation();

        Files.move(mountPoint, covered);
        Files.move(unmounted, mountPoint);
        var confirmed = new AtomicBoolean();
        onTheMountPoint.run(() -> onTheMountPoint.disk.sync(new Writes().put(KEY, KEY), () -> confirmed.set(true)));

        assertThat(early.nextIncarnation().disk.get(KEY)).isEqualTo(VALUE);
        assertThat(confirmed).isFalse();
    }
}
