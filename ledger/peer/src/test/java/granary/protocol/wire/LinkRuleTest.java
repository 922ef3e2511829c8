package granary.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.PublicKey;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.Forwarded;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkRuleTest {
    @Test
    void forwardedPiecesGetInAtAnExecutorAndNowhereElse() {
        byte[] frame = Wire.encode(new Forwarded(List.of()));

        assertThat(List.<Peer>of(
                        new ClientId(0, 0),
                        NodeId.storage(1),
                        NodeId.ordering(0),
                        NodeId.execution(0),
                        new Outsider(PublicKey.NONE)))
                .filteredOn(self -> Wire.decode(frame, new LinkRule(NodeId.storage(0), self).direction())
                        .isPresent())
                .containsExactly(NodeId.execution(0));
    }

    /** After a recovery, executors are the only source of the chain (B780). */
    @Test
    void anOrdererTakesAWholeSegmentOnlyFromThoseWhoKeepTheChain() {

        assertThat(List.of(NodeId.storage(0), NodeId.ordering(1), NodeId.execution(0)))
                .filteredOn(sender ->
                        new LinkRule(sender, NodeId.ordering(0)).maxFrameBytes() > FinalBlocks.MAX_SEGMENT_BYTES)
                .containsExactly(NodeId.ordering(1), NodeId.execution(0));
    }
}
