package granary.testbed.sim.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.chain.Vote;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.Violation;
import granary.testbed.sim.ledger.Simulation;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * An orderer counts its own vote to finalize, as well as sending it, and may do neither before the vote is synced. One other
 * orderer is paused, so that the finalization needs that vote.
 */
class OwnVoteTest {
    private final Simulation ledger = new Simulation(1, new TestGenesis(NetworkSize.SMALL));
    private final SimWorld world = ledger.world();
    private SimNode voter;
    private Signed<Vote> vote;
    private long proposedHeight;
    private boolean nextWasProposed;
    private boolean published;

    /** What a disk does when it is asked to sync the vote, under this key. */
    private interface Mishap {
        void sync(Disk disk, byte[] key, Writes writes, Runnable durable);
    }

    @Test
    void isNotCountedWhileItsSyncIsUnfinished() {
        proposeWith((_, _, _, _) -> {});

        world.allowWaitsOf(4000);
        world.runUntil(() -> nextWasProposed);
        assertThat(voter.height()).as("before a later block can make it final").isLessThan(proposedHeight);
        world.runFor(2_000);

        assertThat(published).isFalse();
    }

    @Test
    void isCaughtIfItWasOnlyWritten() {
        proposeWith((disk, _, writes, durable) -> disk.write(writes, durable));

        assertCaughtAsItLeaves();
    }

    @Test
    void isCaughtIfItWasSyncedAndThenDeleted() {
        proposeWith((disk, key, writes, durable) -> disk.sync(writes, () -> {
            voter.disk().tamper(new Writes().delete(key));
            durable.run();
        }));

        assertCaughtAsItLeaves();
    }

    @Test
    void mayRotAfterItsSyncAndThenFencesTheNodeAtItsNextStart() {
        proposeWith((disk, key, writes, durable) -> disk.sync(writes, () -> {
            voter.disk().rot(key);
            durable.run();
        }));
        world.runUntil(() -> published);

        voter.cutPower();
        ledger.ordering().forEach(SimNode::resume);
        voter.start();
        world.allowWaitsOf(6000);
        world.runUntil(voter::isReady);

        assertThat(voter.monitor().metric("fence"))
                .isGreaterThanOrEqualTo(vote.statement().view());
    }

    private void assertCaughtAsItLeaves() {
        assertThatThrownBy(() -> world.runFor(2_000))
                .isInstanceOf(Violation.class)
                .hasMessageContaining(vote.statement() + " before " + voter + " had synced it")
                .hasStackTraceContaining("VoteBroadcaster.release");
    }

    private void proposeWith(Mishap fault) {
        for (SimNode node : ledger.ordering()) {
            node.wrap(honest -> (identity, host, disk) -> honest.create(identity, host, unlucky(disk, fault)));
        }
        ledger.start().awaitReady().save(ledger.transfer(0, 1, 1));
        world.observe(new NextView());
        world.runUntil(() -> vote != null);
    }

    private final class NextView implements Observer {
        @Override
        public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
            if (vote == null && message instanceof Proposal(var block, var _) && from instanceof SimNode leader) {
                voter = leader;
                proposedHeight = block.height();
                vote = leader.identity().signed(Vote.toFinalize(block.header().view(), block.digest()));
                world.after(0, ledger.ordering().get((leader.id().index() + 1) % 4)::pause);
            } else if (vote != null && from == voter && message instanceof Certified(var certificate)) {
                published |= certificate.vote().equals(vote.statement());
            } else if (message instanceof Proposal(var block, var _)) {
                nextWasProposed |= block.height() > proposedHeight;
            } else if (vote != null && message instanceof Cast(var cast)) {
                published |= cast.equals(vote);
            }
        }
    }

    private Disk unlucky(Disk disk, Mishap fault) {
        return new DiskWithOddSync(
                disk,
                (writes, durable) -> keyOfVoteIn(writes)
                        .ifPresentOrElse(
                                key -> fault.sync(disk, key, writes, durable), () -> disk.sync(writes, durable)));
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
