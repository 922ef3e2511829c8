package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Until an orderer has found the links short its votes go to all, so no one node can keep a certificate from the others. The limits are in simulated time, in which an honest view takes about 15 ms. */
class VoteExchangeTest {
    final Cluster cluster = settled();

    @Test
    void viewCostsAtMostTwoVotesFromEachOrdererToEachPeerAndAFewCertificates() {
        var messages = new AtomicLong();
        cluster.world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                messages.addAndGet(message instanceof OrderingMessage ? to.size() : 0);
            }
        });

        cluster.awaitOrdered(cluster.offer());
        cluster.world.runFor(50);

        assertThat(messages).hasPositiveValue().hasValueLessThanOrEqualTo(2 * 31 * 30 + 3 * 30);
    }

    @ParameterizedTest
    @EnumSource(names = {"NOTARIZE", "FINALIZE"})
    void leaderThatStopsBeforeItsViewIsCertifiedCostsNothing(Choice choice) {
        long view = cluster.view();
        SimNode leader = cluster.leaderOf(view);
        cluster.world.links().drop(envelope -> {
            if (envelope.to() == leader
                    && envelope.message() instanceof Cast(var vote)
                    && vote.statement().choice() == choice) {
                cluster.world.after(0, leader::pause);
                return true;
            }
            return false;
        });

        assertThat(cluster.awaitOrdered(cluster.offer())).isLessThan(150);
        assertThat(cluster.chain().getLast().header().view()).isEqualTo(view);
    }

    @Test
    void nextLeadersAreNotLeftBehindByALeaderThatTellsOnlyAQuorum() {
        long view = cluster.view();
        SimNode leader = cluster.leaderOf(view);
        List<SimNode> untold =
                cluster.nextLeaders(11).stream().filter(node -> node != leader).toList();
        cluster.world
                .links()
                .drop(envelope -> envelope.from() == leader
                        && untold.contains(envelope.to())
                        && envelope.carries(OrderingMessage.class));
        cluster.awaitOrdered(cluster.offer());

        assertThat(cluster.awaitOrdered(cluster.offer())).isLessThan(150);
        assertThat(cluster.chain().getLast().header().view()).isEqualTo(view + 1);
    }

    @Test
    void tenLeadersInARowThatKeepTheirVotesAndCertificatesDelayNothing() {
        long view = cluster.view();
        List<SimNode> liars = cluster.nextLeaders(10);
        Predicate<SimMessage> kept = envelope -> envelope.carries(Certified.class) || envelope.carries(Cast.class);
        cluster.world.links().drop(kept.and(envelope -> liars.contains(envelope.from())));

        while (cluster.view() < view + 10) {
            assertThat(cluster.awaitOrdered(cluster.offer())).isLessThan(150);
        }

        assertThat(cluster.honest()).allMatch(node -> node.monitor().metric("views.timed_out") == 0);
    }

    @Test
    void nodeThatIsTooSlowForAnyCertificateStillGetsItsTurn() {
        List<SimNode> leaders = cluster.nextLeaders(8);
        SimNode slow = leaders.getLast();
        leaders.getFirst().pause();
        cluster.world.links().drop(envelope -> {
            boolean delayed = envelope.from() == slow && envelope.carries(Cast.class);
            if (delayed) {
                cluster.world.after(30, () -> cluster.world.links().inject(envelope));
            }
            return delayed;
        });
        // It is not told of the batch, so the others have nullified the view before its own timer is up.
        cluster.awaitOrdered(cluster.offer(
                cluster.batches.next(0), cluster.world.genesis().ordering().nodesExcept(slow.id())));

        assertLeadsABlockInItsNextTurn(slow);
    }

    @Test
    void nodeThatWasAbsentGetsItsTurnOnceItIsBack() {
        List<SimNode> leaders = cluster.nextLeaders(12);
        SimNode away = leaders.getLast();
        away.pause();
        leaders.getFirst().crash();
        cluster.awaitOrdered(cluster.offer());
        cluster.world.runFor(500);
        away.resume();

        assertLeadsABlockInItsNextTurn(away);
    }

    /** No certificate names it, so its peers have the votes that it loses only as they were sent. */
    @Test
    void peersCanShowARolledBackNodeLostVotesThatAreInNoCertificate() {
        SimNode slow = cluster.nextLeaders(8).getLast();
        cluster.world.links().drop(envelope -> {
            boolean delayed = envelope.from() == slow && envelope.carries(Cast.class);
            if (delayed) {
                cluster.world.after(30, () -> cluster.world.links().inject(envelope));
            }
            return delayed;
        });
        SimNode.Snapshot backup = slow.snapshot();
        long lostView = cluster.view();
        cluster.awaitOrdered(cluster.offer());
        cluster.world.runFor(100);

        slow.rollBack(backup);
        slow.start();
        cluster.world.runFor(500);

        assertThat(slow.monitor().metric("fence")).isGreaterThanOrEqualTo(lostView);
    }

    private void assertLeadsABlockInItsNextTurn(SimNode node) {
        long turn = cluster.view();
        while (cluster.leaderOf(turn) != node) {
            turn++;
        }
        while (cluster.view() <= turn + 1) {
            cluster.awaitOrdered(cluster.offer());
        }
        assertThat(cluster.chain())
                .map(Block::header)
                .map(header -> header.view())
                .contains(turn);
    }

    Cluster settled() {
        var cluster = new Cluster(1, 31);
        cluster.world.runUntil(() -> cluster.chain().size() == 3, 5000);
        cluster.world.runFor(100);
        return cluster;
    }
}
