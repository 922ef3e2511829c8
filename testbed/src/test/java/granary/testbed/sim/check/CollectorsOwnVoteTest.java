package granary.testbed.sim.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.chain.Vote;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.Size;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.Violation;
import granary.testbed.sim.World;
import granary.testbed.sim.ledger.Simulation;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * A collector's own vote to finalize is the one vote that first leaves inside a certificate, some time after its sync.
 * One other orderer is paused, so that the certificate needs it.
 */
class CollectorsOwnVoteTest {
    private final Simulation ledger = new Simulation(1, new TestGenesis(Size.SMALL));
    private final World world = ledger.world();
    private SimNode collector;
    private Signed<Vote> vote;
    private boolean published;

    /** What a disk does when it is asked to sync the vote, under this key. */
    private interface Mishap {
        void sync(Disk disk, byte[] key, Writes writes, Runnable durable);
    }

    @Test
    void isNotCountedWhileItsSyncIsUnfinished() {
        proposeWith((_, _, _, _) -> {});

        world.runFor(2_000);

        assertThat(published).isFalse();
    }

    @Test
    void isCaughtIfItWasOnlyWritten() {
        proposeWith((disk, _, writes, durable) -> disk.write(writes, durable));

        assertCaughtInTheCertificate();
    }

    @Test
    void isCaughtIfItWasSyncedAndThenDeleted() {
        proposeWith((disk, key, writes, durable) -> disk.sync(writes, () -> {
            collector.disk().tamper(new Writes().delete(key));
            durable.run();
        }));

        assertCaughtInTheCertificate();
    }

    @Test
    void mayRotAfterItsSyncAndThenFencesTheNodeAtItsNextStart() {
        proposeWith((disk, key, writes, durable) -> disk.sync(writes, () -> {
            collector.disk().rot(key);
            durable.run();
        }));
        world.runUntil(() -> published, Simulation.PATIENCE_MILLIS);

        collector.cutPower();
        ledger.ordering().forEach(SimNode::resume);
        collector.start();
        world.runUntil(collector::isReady, Simulation.PATIENCE_MILLIS);

        assertThat(collector.monitor().figure("fence"))
                .isGreaterThanOrEqualTo(vote.statement().view());
    }

    private void assertCaughtInTheCertificate() {
        assertThatThrownBy(() -> world.runFor(2_000))
                .isInstanceOf(Violation.class)
                .hasMessageContaining(vote.statement() + " before " + collector + " had synced it")
                .hasStackTraceContaining("Outbox.publish");
    }

    private void proposeWith(Mishap mishap) {
        for (SimNode node : ledger.ordering()) {
            node.wrap(honest -> (identity, host, disk) -> honest.create(identity, host, unlucky(disk, mishap)));
        }
        ledger.start().awaitReady().save(ledger.transfer(0, 1, 1));
        world.observe(new NextView());
        world.runUntil(() -> vote != null, Simulation.PATIENCE_MILLIS);
    }

    private final class NextView implements Observer {
        @Override
        public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
            if (vote == null && message instanceof Proposal(var block, var _) && from instanceof SimNode leader) {
                collector = leader;
                vote = leader.identity().signed(Vote.toFinalize(block.header().view(), block.digest()));
                world.after(0, ledger.ordering().get((leader.id().index() + 1) % 4)::pause);
            } else if (vote != null && from == collector && message instanceof Certified(var certificate)) {
                published |= certificate.vote().equals(vote.statement());
            }
        }
    }

    private Disk unlucky(Disk disk, Mishap mishap) {
        return new DiskWithOddSync(
                disk,
                (writes, durable) -> keyOfVoteIn(writes)
                        .ifPresentOrElse(
                                key -> mishap.sync(disk, key, writes, durable), () -> disk.sync(writes, durable)));
    }

    private Optional<byte[]> keyOfVoteIn(Writes writes) {
        for (Writes.Change change : writes.changes()) {
            if (vote != null
                    && change instanceof Writes.Put(var key, var value)
                    && Arrays.equals(value.array(), vote.encode())) {
                return Optional.of(key.array());
            }
        }
        return Optional.empty();
    }
}
