package granary.runtime.link;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Peer;
import granary.protocol.port.Network;
import granary.protocol.wire.Direction;
import granary.protocol.wire.Direction.End;

/**
 * Decides which message types and frame sizes a node or a client accepts. Ordering moves only certificates, so an orderer
 * accepts less than other nodes do.
 */
record InboundPolicy(End self) {
    /** This is room for a certificate that the largest committee has signed. */
    private static final int CERTIFICATE_FRAME_BYTES = 64 << 10;

    /** The key says what a process is, to itself as it does to its peers. */
    static InboundPolicy of(Epoch epoch, PublicKey key) {
        return new InboundPolicy(epoch.nodes().stream()
                .filter(node -> epoch.keyOf(node).equals(key))
                .map(End::of)
                .findFirst()
                .orElse(End.MEMBER));
    }

    int maxFrameBytes(Peer sender) {
        boolean sendsBlocks = End.of(sender) == End.ORDERER || End.of(sender) == End.EXECUTOR;
        return self == End.ORDERER && !sendsBlocks ? CERTIFICATE_FRAME_BYTES : Network.MAX_MESSAGE_BYTES;
    }

    Direction from(Peer sender) {
        return new Direction(End.of(sender), self);
    }
}
