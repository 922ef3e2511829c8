package granary.testbed.sim;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Handover;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * B2444. Honest orderers show a final block, and before the follower has checked it, a handover gives its height to the opening
 * block, as that of a recovery may.
 */
class FollowerAtABoundaryTest {
    private final EpochRig rig = new EpochRig(1);
    private final SimWorld world = rig.world;
    private final SimNode node = world.node(NodeId.execution(0));
    private final BlockHeader first = BlockHeader.first(world.genesis());
    private final ChainFollower follower =
            new ChainFollower(world.verifier(), EpochRig.layerOf(node).host, ChainFollower.Pace.LIVE, first, _ -> {});
    private final Block givenUp =
            Block.after(first, 1, world.wallMillis(), AvailabilityCertificate.EMPTY, Reservations.FULL);
    private final Vote vote = Vote.toFinalize(1, givenUp.digest());
    private final VoteCertificate finalization =
            new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote));
    private final AtomicLong nonce = new AtomicLong();

    @BeforeEach
    void ask() {
        world.links().rewrite(envelope -> {
            if (envelope.message() instanceof TipRequest request) {
                nonce.set(request.nonce());
            }
            return envelope.message();
        });
        node.run(follower::start);
        world.runFor(100);
    }

    @Test
    void blocksThatWaitForTheirCheckAreNotJudgedByTheNextEpoch() {
        var blocks = new Blocks(new ChainSegment(List.of(givenUp), List.of(), finalization));

        enterRightAfter(() -> world.genesis().ordering().nodes().forEach(orderer -> follower.receive(orderer, blocks)));

        assertThat(follower.head()).isEqualTo(first);
        assertThat(node.monitor().blames()).isEmpty();
    }

    @Test
    void norIsATip() {
        Verifier next = enterRightAfter(
                () -> follower.receive(NodeId.ordering(0), new Tip(nonce.get(), givenUp.header(), finalization, null)));

        assertThat(follower.tip()).isEqualTo(next.opening());
        assertThat(node.monitor().blames()).isEmpty();
    }

    private Verifier enterRightAfter(Runnable answers) {
        Handover handover = rig.handover(rig.replacing(List.of()).signed());
        Verifier next = world.verifier().after(List.of(handover)).orThrow().value();
        node.run(() -> {
            answers.run();
            follower.enter(next);
        });
        world.runFor(100);
        return next;
    }
}
