package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.port.Disk;
import granary.protocol.port.VoteMark;
import granary.protocol.port.Writes;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No loss of data around a boundary makes an orderer vote twice, or keeps it out of the new epoch. */
class EnteringTest {
    private static final long OPENING_VIEW = Epoch.openingViewOf(1);

    enum Mishap {
        CRASH,
        POWER_CUT,
        WIPE,
        OLD_DISK,
        OLD_DISK_AND_DIRECTORY
    }

    /** Counts each write as it begins, and again as it ends. */
    private record CountingDisk(Disk disk, AtomicInteger steps) implements Disk {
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
            disk.write(writes, counted(written));
        }

        @Override
        public void sync(Writes writes, Runnable durable) {
            disk.sync(writes, counted(durable));
        }

        @Override
        public VoteMark voteMark() {
            return disk.voteMark();
        }

        private Runnable counted(Runnable done) {
            steps.incrementAndGet();
            return () -> {
                steps.incrementAndGet();
                done.run();
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void aMishapAtEachWriteOfTheBoundaryCostsOnlyTime(Mishap mishap) {
        int step = 0;
        while (strikeAt(step, mishap)) {
            step++;
        }

        assertThat(step).isGreaterThan(10);
    }

    /** Returns false once the step lies beyond the victim's votes in the new epoch's first view. */
    private static boolean strikeAt(int step, Mishap mishap) {
        var steps = new AtomicInteger();
        var boundary = new Boundary(
                1,
                4,
                world -> world.node(NodeId.ordering(1))
                        .wrap(program -> (identity, host, disk) ->
                                program.create(identity, host, new CountingDisk(disk, steps))));
        SimNode victim = boundary.orderer(1);
        SimNode.Snapshot old = victim.snapshot();
        boundary.replacing().begin();
        boundary.awaitOpeningProposal();
        steps.set(0);
        boundary.world.runUntil(() -> steps.get() >= step);
        boolean isAtBoundary = boundary.votesOf(victim, OPENING_VIEW + 1).size() < 2;

        switch (mishap) {
            case CRASH -> victim.crash();
            case POWER_CUT -> victim.cutPower();
            case WIPE -> victim.replaceDisk(SimDisk.Copy.EMPTY);
            case OLD_DISK -> victim.replaceDisk(old.disk());
            case OLD_DISK_AND_DIRECTORY -> {
                victim.replaceDisk(old.disk());
                victim.replaceDirectory(old.directory());
            }
        }
        victim.start();

        boundary.awaitEpoch(1);
        boundary.assertHoldsWholeChain(victim);
        return isAtBoundary;
    }

    @Test
    void aFenceThatWasTakenAfterTheLastBlockOfItsEpochIsTakenAgain() {
        var boundary = new Boundary(1);
        SimNode wiped = boundary.orderer(1);
        boundary.replacing().begin();
        boundary.awaitOpeningProposal();
        SimNetwork.Rule noEchoes = boundary.world.links().drop(envelope -> envelope.carries(Blocks.class));
        boundary.world.runFor(1000);
        wiped.wipe();
        boundary.world.runUntil(() -> wiped.monitor().metric("fence") > 0);

        noEchoes.lift();
        boundary.awaitEpoch(1);

        assertThat(wiped.monitor().metric("fence")).isGreaterThanOrEqualTo(OPENING_VIEW + 2);
        assertThat(boundary.votesOf(wiped, OPENING_VIEW + 1)).isEmpty();
    }

    @Test
    void aFenceThatTheChainHasPassedIsNotTakenAgain() {
        var boundary = new Boundary(1);
        boundary.orderer(1).wipe();
        boundary.awaitEpoch(0);
        boundary.orderer(2).crash();

        boundary.replacing().enact();
        boundary.world.runUntil(() -> boundary.tip().view() > OPENING_VIEW);

        assertThat(boundary.orderer(1).monitor().metric("fence")).isBetween(1L, OPENING_VIEW - 1);
    }
}
