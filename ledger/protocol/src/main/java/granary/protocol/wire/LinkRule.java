package granary.protocol.wire;

import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage;

/**
 * What one peer may send another, by their layers, their roles and their epochs. Real links and simulated ones apply it alike.
 * Two honest ends may see each other's roles differently for a while, so only a wrong {@link #direction} is anybody's fault.
 */
public record LinkRule(Peer from, Peer to) {
    public static final int MAX_FRAME_BYTES = 4 << 20;

    /** This is room for a certificate that the largest committee has signed. */
    private static final int CERTIFICATE_FRAME_BYTES = 64 << 10;

    public Direction direction() {
        return new Direction(Direction.End.of(from), Direction.End.of(to));
    }

    /** Whether a message of the wrong direction is its sender's fault. An outsider may have had a seat when it sent it. */
    public boolean blamesSender() {
        return !(from instanceof Outsider || to instanceof Outsider);
    }

    /** Ordering moves only certificates, so an orderer takes large frames only from those who keep the chain. */
    public int maxFrameBytes() {
        return switch (Direction.End.of(from)) {
            case ORDERER, EXECUTOR -> MAX_FRAME_BYTES;
            case MEMBER, HOLDER ->
                Direction.End.of(to) == Direction.End.ORDERER ? CERTIFICATE_FRAME_BYTES : MAX_FRAME_BYTES;
            case OUTSIDER -> MembershipMessage.DirectoryPage.MAX_BYTES;
        };
    }

    /** Whether the message is delivered even if its sender is in another epoch. */
    public static boolean spansEpochs(Message message) {
        return isOfDirectory(message) || isOperators(message);
    }

    /** Whether the message is delivered to a receiver in that epoch. */
    public boolean admits(Wire.Tagged sent, long epoch) {
        return (sent.epoch() == epoch || spansEpochs(sent.message())) && permits(sent.message());
    }

    /** Whether the two ends' roles allow the message. */
    public boolean permits(Message message) {
        if (from instanceof Outsider || to instanceof Outsider) {
            return isOfDirectory(message);
        }
        if (from instanceof ClientId client && ClientId.isObserver(client.member()) && writes(message)) {
            return false;
        }
        if (!(from instanceof Guest || to instanceof Guest) || spansEpochs(message)) {
            return true;
        }
        if (isLeaver(from)) {
            return !isLeaver(to) && isStoredData(message);
        }
        if (isLeaver(to)) {
            return asksForStoredData(message);
        }
        return from instanceof NodeId
                || (to instanceof NodeId && (asksForStoredData(message) || helpsToCatchUp(message)));
    }

    private static boolean writes(Message message) {
        return message instanceof ClientMessage.Submit
                || message instanceof MembershipMessage.Amend
                || message instanceof OperatorMessage.StopRequest
                || message instanceof OperatorMessage.AdoptRequest
                || (message instanceof StorageMessage && !asksForStoredData(message));
    }

    private static boolean isLeaver(Peer peer) {
        return peer instanceof Guest guest && guest.role() == Role.LEAVER;
    }

    private static boolean isOfDirectory(Message message) {
        return message instanceof MembershipMessage.Notice
                || message instanceof MembershipMessage.DirectoryRequest
                || message instanceof MembershipMessage.DirectoryPage;
    }

    private static boolean isOperators(Message message) {
        return message instanceof OperatorMessage
                || message instanceof MembershipMessage.Amend
                || message instanceof MembershipMessage.AmendAnswer;
    }

    private static boolean asksForStoredData(Message message) {
        return message instanceof ChainMessage.BlocksRequest
                || message instanceof ChainMessage.AncestorsRequest
                || message instanceof ChainMessage.HeadersRequest
                || message instanceof OrderingMessage.HistoryRequest
                || message instanceof StorageMessage.PieceRequest
                || message instanceof StorageMessage.ShardRequest
                || message instanceof ExecutionMessage.AttestationRequest
                || message instanceof ExecutionMessage.ChunkRequest
                || message instanceof ExecutionMessage.ChunkCancel;
    }

    private static boolean isStoredData(Message message) {
        return message instanceof ChainMessage.Blocks
                || message instanceof ChainMessage.Ancestors
                || message instanceof ChainMessage.Headers
                || message instanceof OrderingMessage.History
                || message instanceof StorageMessage.Pieces
                || message instanceof StorageMessage.ShardPart
                || message instanceof ExecutionMessage.Attested
                || message instanceof ExecutionMessage.Chunk
                || message instanceof ExecutionMessage.ChunkBusy;
    }

    private static boolean helpsToCatchUp(Message message) {
        return message instanceof ChainMessage.TipRequest
                || message instanceof OrderingMessage.StartRequest
                || message instanceof OrderingMessage.CertificatesRequest
                || message instanceof OrderingMessage.BlockRequest
                || message instanceof StorageMessage.StripeRequest
                || message instanceof StorageMessage.SealRequest
                || message instanceof StorageMessage.Repairing;
    }
}
