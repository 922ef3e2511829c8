package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Blocks;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A storage node holds its follower for most of a long repair. Ten orderers leave its requests open, and answer with junk
 * only then. Each such answer can take 27 MB once it is decoded, in a heap of 384 MiB.
 */
class HeldFollowerTest {
    private final SimWorld world = new SimWorld(1, new NetworkSize(31, 4, 4));

    @ParameterizedTest(name = "the follower is held: {0}")
    @ValueSource(booleans = {false, true})
    void fewUncheckedSegmentsAreKept(boolean held) {
        List<NodeId> orderers = world.genesis().ordering().nodes();
        orderers.forEach(world::scripted);
        var follower = new ChainFollower(
                world.keys().verifier(),
                world.scripted(NodeId.storage(0)).host(),
                ChainFollower.Pace.RELAXED,
                BlockHeader.first(world.genesis()),
                _ -> {});
        follower.start();
        world.runFor(120_000);
        if (held) {
            follower.hold();
        }

        var sent = new ArrayList<WeakReference<ChainSegment>>();
        for (NodeId liar : orderers.subList(0, 10)) {
            sent.add(answerWithJunk(follower, liar));
        }
        world.runFor(5000);
        System.gc();

        assertThat(sent.stream().filter(segment -> !segment.refersTo(null)).count())
                .as(
                        "unchecked segments that the follower keeps at height %d",
                        follower.head().height())
                .isLessThanOrEqualTo(2);
    }

    @Test
    void largeAnswersThatComeTogetherDoNotAllWaitForTheirCheck() {
        List<NodeId> orderers = world.genesis().ordering().nodes();
        orderers.forEach(world::scripted);
        var follower = new ChainFollower(
                world.keys().verifier(),
                world.scripted(NodeId.storage(0)).host(),
                ChainFollower.Pace.RELAXED,
                BlockHeader.first(world.genesis()),
                _ -> {});
        follower.start();
        world.runFor(120_000);

        List<WeakReference<ChainSegment>> sent = orderers.subList(0, 10).stream()
                .map(liar -> answerWithJunk(follower, liar, 1000))
                .toList();
        System.gc();

        assertThat(sent.stream().filter(segment -> !segment.refersTo(null)).count())
                .as(
                        "large segments that the follower keeps at height %d",
                        follower.head().height())
                .isBetween(1L, 2L);
    }

    private WeakReference<ChainSegment> answerWithJunk(ChainFollower follower, NodeId liar) {
        return answerWithJunk(follower, liar, 1);
    }

    private WeakReference<ChainSegment> answerWithJunk(ChainFollower follower, NodeId liar, int blocks) {
        Block block = Block.after(
                BlockHeader.first(world.genesis()),
                1,
                world.wallMillis(),
                AvailabilityCertificate.EMPTY,
                Reservations.FULL);
        Vote vote = Vote.toFinalize(1, block.digest());
        var junk = new ChainSegment(
                Collections.nCopies(blocks, block),
                List.of(),
                new VoteCertificate(vote, world.keys().signedBy(Layer.ORDERING, 10, vote)));
        follower.receive(liar, new Blocks(junk));
        return new WeakReference<>(junk);
    }
}
