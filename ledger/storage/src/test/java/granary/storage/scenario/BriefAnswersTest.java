package granary.storage.scenario;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.follow.BlockDescent;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedChain;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder fetches old blocks over a link on which a whole answer takes a second. */
class BriefAnswersTest {
    private static final int BLOCKS = 500;

    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private final ScriptedChain chain = new ScriptedChain(world, BLOCKS);
    private final ScriptedMachine holder = world.scripted(NodeId.storage(0));
    private long lowestHeight = Long.MAX_VALUE;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void anOrdererThatSendsOneBlockAtATimeDoesNotKeepOutTheOthers(int liar) {
        descendWhileOneSends(liar, 1);

        world.runUntil(() -> lowestHeight == 1, 3000);
    }

    @Test
    void aBriefAnswerIsTakenInTheEndIfNoOtherComes() {
        world.links()
                .drop(envelope -> envelope.carries(ChainMessage.Ancestors.class)
                        && !envelope.from().is(NodeId.ordering(0)));
        descendWhileOneSends(0, 100);

        world.runUntil(() -> lowestHeight == BLOCKS - 99, 30_000);
    }

    private void descendWhileOneSends(int orderer, int blocks) {
        for (int i = 0; i < BLOCKS; i++) {
            chain.append(chain.tip().timeMillis() + 1, AvailabilityCertificate.EMPTY);
        }
        NodeId brief = NodeId.ordering(orderer);
        world.links()
                .rewrite(envelope -> envelope.to().is(brief)
                                && envelope.message() instanceof ChainMessage.AncestorsRequest(long from, long through)
                        ? new ChainMessage.AncestorsRequest(Math.max(from, through - blocks + 1), through)
                        : envelope.message());
        world.links()
                .delay(envelope -> !envelope.carries(ChainMessage.Ancestors.class)
                        ? 0
                        : envelope.from().is(brief) ? 100 : 1000);
        world.runFor(1000);
        var descent = new BlockDescent(world.keys().identity(NodeId.storage(0)), holder.host());
        holder.on(ChainMessage.Ancestors.class, descent::receive);
        holder.process()
                .run(() -> descend(
                        descent, new BlockDescent.Anchor(BLOCKS, chain.tip().digest())));
    }

    private void descend(BlockDescent descent, BlockDescent.Anchor anchor) {
        descent.fetch(anchor, 1, run -> {
            lowestHeight = run.getFirst().height();
            if (lowestHeight > 1) {
                descend(descent, BlockDescent.Anchor.parentOf(run.getFirst().header()));
            }
        });
    }
}
