package granary.runtime;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.Monitor;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.verify.Fault;
import granary.runtime.disk.BlockingStore;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.DiskFailedException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class NodeHostTest {
    private static final NodeId NODE = NodeId.storage(0);
    private static final NodeId OTHER = NodeId.storage(1);
    private static final byte[] KEY = {1};
    private static final byte[] VALUE = {42};

    private Loopback net;
    private volatile boolean full;
    private final List<Boolean> syncFlags = Collections.synchronizedList(new ArrayList<>());

    @BeforeEach
    void create(@TempDir Path dir) {
        net = new Loopback(dir);
        NodeHost.createData(net.genesis, NODE, net.dataDir(NODE));
    }

    @AfterEach
    void close() {
        net.close();
    }

    @Test
    void onlyCreatingANodeWritesItsDiskHeader() {
        assertThat(hasDiskHeader(net.start(NODE).nextIncarnation(), NODE)).isTrue();
        net.start(OTHER).host().close();
        assertThat(hasDiskHeader(net.start(OTHER).nextIncarnation(), OTHER)).isFalse();
    }

    @Test
    void aNodeCannotBeCreatedTwice() {
        assertThatThrownBy(() -> NodeHost.createData(net.genesis, NODE, net.dataDir(NODE)))
                .hasMessageContaining("not empty");
    }

    @Test
    void callbacksComeInOrderAndOnlySyncsSync() {
        Probe probe = net.start(NODE, net.dataDir(NODE), this::fillable).nextIncarnation();
        var order = new LinkedBlockingQueue<Integer>();
        probe.run(() -> IntStream.range(0, 500)
                .forEach(i -> probe.disk.write(new Writes().put(KEY, VALUE), () -> order.add(i))));
        IntStream.range(0, 500).forEach(i -> assertThat(Probe.next(order)).isEqualTo(i));
        assertThat(syncFlags).containsOnly(false);

        probe.sync(new Writes());

        assertThat(syncFlags.getLast()).isTrue();
    }

    @Test
    void aFullDiskHaltsTheNodeUntilThereIsRoom() {
        Loopback.Node node = net.start(NODE, net.dataDir(NODE), this::fillable);
        Probe before = node.nextIncarnation();
        before.sync(new Writes().put(KEY, VALUE));
        Probe client = net.client(0, NODE);
        var confirmed = new AtomicBoolean();

        full = true;
        before.run(() -> before.disk.sync(new Writes().delete(KEY), () -> confirmed.set(true)));
        await(() -> net.status(NODE).status().state() == NodeStatus.State.HALTED);
        assertThat(net.status(NODE).status().detail()).contains("No space left");
        assertThat(Probe.next(client.disconnected)).isEqualTo(NODE);
        full = false;

        assertThat(node.nextIncarnation().disk.get(KEY)).isEqualTo(VALUE);
        assertThat(net.status(NODE).status().state()).isEqualTo(NodeStatus.State.READY);
        assertThat(confirmed).isFalse();
        assertThat(node.failure()).isNotDone();
    }

    @Test
    void damageSetsTheDataAsideAndOnlyTwoCopiesAreKept() {
        Loopback.Node node = net.start(NODE);
        Probe probe = node.nextIncarnation();
        for (int time = 0; time < 3; time++) {
            probe.sync(new Writes().put(KEY, VALUE));
            probe.host
                    .workers()
                    .runInBackground(
                            () -> {
                                throw new DiskDamagedException("a checksum does not match");
                            },
                            _ -> {});
            probe = node.nextIncarnation();
            assertThat(probe.disk.get(KEY)).isNull();
            assertThat(hasDiskHeader(probe, NODE)).isFalse();
        }
        assertThat(net.dataDir(NODE).toFile().list())
                .containsExactlyInAnyOrder("lock", "db", "damaged-first", "damaged-latest");
    }

    @Test
    void aRecordThatCannotBeDecodedStopsTheNodeAndIsKept() {
        Loopback.Node node = net.start(NODE);
        Probe probe = node.nextIncarnation();
        probe.sync(new Writes().put(KEY, VALUE));

        probe.host.workers().runInBackground(() -> probe.disk.last(KEY, VALUE).decode(Hash::read), _ -> {});

        await(() -> node.failure().isDone() || !node.incarnations().isEmpty());
        assertThat(net.dataDir(NODE).toFile().list()).containsExactlyInAnyOrder("lock", "db");
        assertThat(node.failure().join()).isInstanceOf(UnreadableDataException.class);
        node.host().close();
        Probe next = net.start(NODE).nextIncarnation();
        assertThat(next.disk.get(KEY)).isEqualTo(VALUE);
        assertThat(hasDiskHeader(next, NODE)).isTrue();
    }

    @Test
    void anUnknownFormatRefusesToStartAndNoByteChanges() throws IOException {
        byte[] laterFormat =
                new LayoutWriter().i32(7_000).text("a layout of its own").toArray();
        new StoppedNode(net.genesis, NODE, net.dataDir(NODE)).amend(new Writes().put(new byte[2], laterFormat));
        Map<Path, Bytes> before = filesOf(NODE);

        assertThatThrownBy(() -> net.start(NODE))
                .isInstanceOf(UnreadableDataException.class)
                .hasMessageContaining("format 7000");

        assertThat(filesOf(NODE)).isEqualTo(before);
    }

    @Test
    void aDiskOfTheLastFormatKeepsItsDataAndIsInThisOneBeforeItsMachineStarts() {
        writeHeaderOfFormat(7);

        Probe probe = net.start(NODE).nextIncarnation();

        assertThat(probe.disk.get(new byte[2])).startsWith(0, 0, 0, 8);
        assertThat(probe.disk.get(KEY)).isEqualTo(VALUE);
        assertThat(hasDiskHeader(probe, NODE)).isTrue();
    }

    @Test
    void anUpgradeWhoseWriteFailsStartsNoMachineAndIsTriedAgain() {
        writeHeaderOfFormat(7);
        var openings = new AtomicInteger();

        Probe probe = net.start(NODE, net.dataDir(NODE), folder -> {
                    full = false;
                    BlockingStore store = fillable(folder);
                    full = openings.getAndIncrement() == 0;
                    return store;
                })
                .nextIncarnation();

        assertThat(openings).hasValue(2);
        assertThat(probe.disk.get(new byte[2])).startsWith(0, 0, 0, 8);
        assertThat(probe.disk.get(KEY)).isEqualTo(VALUE);
    }

    @Test
    void aNodeThatCannotStartLeavesItsDiskToTheLastRelease() throws IOException {
        writeHeaderOfFormat(7);
        Map<Path, Bytes> before = filesOf(NODE);

        try (var _ = new ServerSocket(net.genesis.seat(NODE).port(), 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> net.start(NODE)).isInstanceOf(SetupException.class);
        }

        assertThat(filesOf(NODE)).isEqualTo(before);
    }

    @Test
    void aFormatBeforeTheLastIsRefused() {
        writeHeaderOfFormat(6);

        assertThatThrownBy(() -> net.start(NODE))
                .isInstanceOf(UnreadableDataException.class)
                .hasMessageContaining("format 6");
    }

    private void writeHeaderOfFormat(int format) {
        byte[] header = new LayoutWriter()
                .i32(format)
                .put(net.genesis.network())
                .text(NODE.toString())
                .toArray();
        new StoppedNode(net.genesis, NODE, net.dataDir(NODE))
                .amend(new Writes().put(new byte[2], header).put(KEY, VALUE));
    }

    /** A release that looked for this record elsewhere would take every disk for lost. */
    @Test
    void theDiskHeaderKeepsItsKeyAndBeginsWithTheFormat() {
        assertThat(net.start(NODE).nextIncarnation().disk.get(new byte[2]))
                .startsWith(new LayoutWriter().i32(DiskHeader.FORMAT).toArray());
    }

    @Test
    void aTaskThatThrowsEndsTheMachineForGood() {
        Loopback.Node node = net.start(NODE);
        Probe probe = node.nextIncarnation();
        var bug = new IllegalStateException("a broken invariant");

        probe.host
                .workers()
                .run(
                        () -> {
                            throw bug;
                        },
                        _ -> {});

        assertThat(node.failure().join()).isSameAs(bug);
        assertThat(net.status(NODE).status().state()).isEqualTo(NodeStatus.State.HALTED);
    }

    @Test
    void aCancelledTimerDoesNotFire() {
        Probe probe = net.start(NODE).nextIncarnation();
        var fired = new LinkedBlockingQueue<String>();
        probe.run(() -> {
            probe.host.clock().after(0, () -> fired.add("cancelled")).cancel();
            probe.host.clock().after(5, () -> fired.add("kept"));
        });
        assertThat(Probe.next(fired)).isEqualTo("kept");
    }

    @Test
    void statusCarriesTheMetrics() {
        Probe probe = net.start(NODE).nextIncarnation();
        Monitor monitor = probe.host.monitor();
        IntStream.rangeClosed(1, 100).forEach(millis -> monitor.time("stage", millis));
        monitor.count("things", 2);
        monitor.count("things", 3);
        monitor.blame(OTHER, Fault.BAD_PIECE);
        net.status(NODE);

        assertThat(net.status(NODE).metrics())
                .containsEntry("things", 5L)
                .containsEntry("blamed.bad-piece", 1L)
                .containsEntry("time.stage.sum", 5050L)
                .containsEntry("time.stage.p99", 99L)
                .containsKeys("sent_bytes", "sent_bytes.Status", "process.cpu_millis");
    }

    @Test
    void aSecondNodeOnTheFolderIsRefusedAndTheFirstGoesOn() {
        Probe first = net.start(NODE).nextIncarnation();
        assertThatThrownBy(() -> net.start(OTHER, net.dataDir(NODE), DataFolder::open))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("in use by another node");
        first.sync(new Writes().put(KEY, VALUE));
    }

    @Test
    void anotherNodesFolderIsRefusedAndLeftAlone() {
        assertThatThrownBy(() -> net.start(OTHER, net.dataDir(NODE), DataFolder::open))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("belongs to another node");
        assertThat(hasDiskHeader(net.start(NODE).nextIncarnation(), NODE)).isTrue();
    }

    @Test
    void aPortInUseIsNamed() throws IOException {
        int port = net.genesis.seat(NODE).port();
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> net.start(NODE))
                    .isInstanceOf(SetupException.class)
                    .hasMessageContaining(":" + port);
        }
        assertThat(hasDiskHeader(net.start(NODE).nextIncarnation(), NODE)).isTrue();
    }

    private boolean hasDiskHeader(Probe probe, NodeId node) {
        return DiskHeader.isOn(probe.disk, net.genesis, node);
    }

    private Map<Path, Bytes> filesOf(NodeId node) throws IOException {
        var contents = new TreeMap<Path, Bytes>();
        try (Stream<Path> files = Files.walk(net.dataDir(node))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                contents.put(file, Bytes.wrap(Files.readAllBytes(file)));
            }
        }
        return contents;
    }

    /** The real store, on a disk that the test can fill. */
    private BlockingStore fillable(DataFolder folder) {
        requireRoom();
        BlockingStore real = folder.open();
        return new BlockingStore() {
            @Override
            public void checkFiles() {
                real.checkFiles();
            }

            @Override
            public void compact() {
                real.compact();
            }

            @Override
            public byte[] get(byte[] key) {
                return real.get(key);
            }

            @Override
            public Disk.Skimmed skim(byte[] from, byte[] until, int limit, long mostBytes) {
                return real.skim(from, until, limit, mostBytes);
            }

            @Override
            public List<Disk.Entry> scan(byte[] from, byte[] until, int limit) {
                return real.scan(from, until, limit);
            }

            @Override
            public Disk.Entry last(byte[] from, byte[] until) {
                return real.last(from, until);
            }

            @Override
            public void apply(List<Writes> group, boolean sync) {
                requireRoom();
                real.apply(group, sync);
                syncFlags.add(sync);
            }

            @Override
            public void close() {
                real.close();
            }
        };
    }

    private void requireRoom() {
        if (full) {
            throw new DiskFailedException("No space left on device");
        }
    }
}
