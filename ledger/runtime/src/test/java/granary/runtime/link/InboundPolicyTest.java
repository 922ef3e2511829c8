package granary.runtime.link;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.wire.Direction.End;
import granary.protocol.wire.Wire;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboundPolicyTest {
    @Test
    void forwardedPiecesGetInAtAnExecutorAndNowhereElse() {
        byte[] frame = Wire.encode(new Forwarded(List.of()));

        assertThat(End.values())
                .filteredOn(self -> Wire.decode(frame, new InboundPolicy(self).from(NodeId.storage(0)))
                        .isPresent())
                .containsExactly(End.EXECUTOR);
    }

    /** After a recovery, executors are the only source of the chain (B780). */
    @Test
    void anOrdererTakesAWholeSegmentOnlyFromThoseWhoKeepTheChain() {
        var orderer = new InboundPolicy(End.ORDERER);

        assertThat(List.of(NodeId.storage(0), NodeId.ordering(1), NodeId.execution(0)))
                .filteredOn(sender -> orderer.maxFrameBytes(sender) > FinalBlocks.MAX_SEGMENT_BYTES)
                .containsExactly(NodeId.ordering(1), NodeId.execution(0));
    }
}
