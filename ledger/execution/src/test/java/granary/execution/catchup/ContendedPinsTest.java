package granary.execution.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.archive.Archive;
import granary.execution.ledger.register.BlockUndo;
import granary.execution.ledger.register.LeafPatches;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Clock;
import granary.protocol.port.Disk;
import granary.protocol.port.NodeMachine;
import granary.protocol.port.VoteMark;
import granary.protocol.port.Writes;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Blocks leave 20 MiB of undo records a second, and the disk saves 40. A learner needs its height for a minute, and
 * begins again whenever it is refused. Four liars, who were there first, keep changing their pins.
 */
class ContendedPinsTest {
    private static final NodeId LEARNER = NodeId.execution(1);
    private static final List<NodeId> LIARS =
            IntStream.range(2, 6).mapToObj(NodeId::execution).toList();
    private static final long BLOCK_MILLIS = 100;
    private static final long RUN_MILLIS = 200;
    private static final int LOG_BLOCKS = 96;
    private static final int DOWNLOAD_BLOCKS = 600;

    private final BlockUndo undo = new BlockUndo(0, LeafPatches.NONE, Bytes.wrap(new byte[(2 << 20) - Integer.BYTES]));
    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private final AtomicReference<PinnedHeights> pins = new AtomicReference<>();
    private final long[] liarsHeights = new long[LIARS.size()];
    private long height;
    private long wanted;

    ContendedPinsTest() {
        world.create(NodeId.execution(0), (identity, host, disk) -> {
                    var archive = new Archive(identity, host, new SlowDisk(disk, host.clock()));
                    pins.set(new PinnedHeights(host, archive.pinnedUndos(), 0));
                    return new IdleNode();
                })
                .start();
        world.runFor(BLOCK_MILLIS);
        while (height < LOG_BLOCKS) {
            runBlock();
        }
    }

    @Test
    void liarsThatPinAnotherHeightEveryFiveSecondsDoNotStarveALearner() {
        assertDownloadEnds(() -> {
            for (int liar = 0; liar < LIARS.size(); liar++) {
                if (height - liarsHeights[liar] >= 90 && height % LIARS.size() == liar) {
                    liarsHeights[liar] = height - 40;
                }
                ask(LIARS.get(liar), liarsHeights[liar]);
            }
        });
    }

    @Test
    void norDoLiarsThatPinJustBeforeItEachTime() {
        assertDownloadEnds(() -> LIARS.forEach(liar -> ask(liar, wanted)));
    }

    @Test
    void norDoLiarsThatLoseTheirPinsOnPurposeAtTheEndOfTheLog() {
        assertDownloadEnds(() -> {
            for (int liar = 0; liar < LIARS.size(); liar++) {
                if (!ask(LIARS.get(liar), liarsHeights[liar]) || height - liarsHeights[liar] > 2 * LOG_BLOCKS) {
                    liarsHeights[liar] = height - LOG_BLOCKS + 10 + liar;
                    ask(LIARS.get(liar), liarsHeights[liar]);
                }
            }
        });
    }

    private void assertDownloadEnds(Runnable liars) {
        wanted = height;
        long lastHeight = height + 4 * DOWNLOAD_BLOCKS;
        while (height - wanted < DOWNLOAD_BLOCKS && height < lastHeight) {
            liars.run();
            if (ask(LEARNER, wanted)) {
                runBlock();
            } else {
                wanted = height;
            }
        }

        assertThat(height - wanted).as("blocks that the last download lasted").isEqualTo(DOWNLOAD_BLOCKS);
    }

    private boolean ask(NodeId peer, long at) {
        return pins.get().wayBack(peer, at, 0) != null;
    }

    private void runBlock() {
        pins.get().ran(undo);
        height++;
        world.runFor(BLOCK_MILLIS);
    }

    /** Each write takes as long as a run of which the filter has dropped nothing. */
    private record SlowDisk(Disk disk, Clock clock) implements Disk {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return disk.get(key);
        }

        @Override
        public List<Entry> scan(byte[] from, byte[] until, int limit) {
            return disk.scan(from, until, limit);
        }

        @Override
        public @Nullable Entry last(byte[] from, byte[] until) {
            return disk.last(from, until);
        }

        @Override
        public void write(Writes writes, Runnable written) {
            disk.write(writes, () -> clock.after(RUN_MILLIS, written));
        }

        @Override
        public void sync(Writes writes, Runnable durable) {
            disk.sync(writes, durable);
        }

        @Override
        public VoteMark voteMark() {
            return disk.voteMark();
        }
    }

    private static final class IdleNode implements NodeMachine {
        @Override
        public void start() {}

        @Override
        public void receive(Peer sender, Message message) {}

        @Override
        public NodeStatus status() {
            return NodeStatus.verifiedAt(0);
        }
    }
}
