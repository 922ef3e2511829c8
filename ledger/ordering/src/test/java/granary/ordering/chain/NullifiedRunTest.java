package granary.ordering.chain;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimWorld;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What it costs to check that every view between a block and its parent is nullified, when those are mostly on disk. */
class NullifiedRunTest {
    private static final int VIEWS = 5000;

    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private int reads;

    @Test
    void leadersThatNameANearParentAndADeepOneInTurnHaveTheRunReadOnce() {
        CertificateStore store = nullifiedExcept(0);

        for (long view = VIEWS - 1000; view < VIEWS; view += 50) {
            assertThat(store.highestNotNullified(view - 40, view)).isEqualTo(view - 40);
            assertThat(store.highestNotNullified(0, view + 1)).isZero();
        }

        assertThat(reads).as("reads of the disk").isLessThan(VIEWS + 200);
    }

    @Test
    void whatIsRememberedHidesNoViewThatIsNotNullified() {
        int open = VIEWS / 2;
        CertificateStore store = nullifiedExcept(open);

        for (int walk = 0; walk < 1000; walk++) {
            long above = world.random().nextInt(VIEWS);
            long through = Math.min(VIEWS, above + world.random().nextInt(walk % 10 == 0 ? VIEWS : 100));
            assertThat(store.highestNotNullified(above, through))
                    .isEqualTo(above < open && open <= through ? open : above);
        }
    }

    private CertificateStore nullifiedExcept(long openView) {
        var writes = new Writes();
        for (long view = 1; view <= VIEWS; view++) {
            if (view != openView) {
                Vote vote = Vote.toNullify(view);
                var certificate = new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote));
                writes.put(CertificateStore.key(certificate), certificate.encode());
            }
        }
        SimDisk disk = world.create(NodeId.ordering(0), OrderingNode::new).disk();
        disk.tamper(writes);
        var store = new CertificateStore(new CountedDisk(disk.inspect()), world.genesis());
        reads = 0;
        return store;
    }

    private final class CountedDisk implements Disk {
        private final Disk disk;

        CountedDisk(Disk disk) {
            this.disk = disk;
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            reads++;
            return disk.get(key);
        }

        @Override
        public List<Entry> scan(byte[] from, byte[] until, int limit) {
            reads++;
            return disk.scan(from, until, limit);
        }

        @Override
        public @Nullable Entry last(byte[] from, byte[] until) {
            reads++;
            return disk.last(from, until);
        }

        @Override
        public void write(Writes writes, Runnable written) {
            disk.write(writes, written);
        }

        @Override
        public void sync(Writes writes, Runnable durable) {
            disk.sync(writes, durable);
        }
    }
}
