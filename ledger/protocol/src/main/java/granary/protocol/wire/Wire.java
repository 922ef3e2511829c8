package granary.protocol.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Epoch;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.wire.generated.EnvelopeProto.Envelope;
import java.io.IOException;
import java.util.Optional;

/** Encodes a message as the bytes of one frame, and decodes it again. */
public final class Wire {
    /** A frame of this size has too few fields to need counting, and is cheaper to copy than to share. */
    private static final int SMALL_FRAME_BYTES = 2048;

    private Wire() {}

    /** A message, and the epoch in which it was sent. */
    public record Tagged(long epoch, Message message) {}

    /** Encodes a message of the first epoch. */
    public static byte[] encode(Message message) {
        return encode(message, Epoch.FIRST_EPOCH);
    }

    public static byte[] encode(Message message, long epoch) {
        return envelopeOf(message, epoch).toByteArray();
    }

    /** Whether a link would decode the message. Only its kind matters. */
    public static boolean travels(Message message, Direction direction) {
        return direction.carries(envelopeOf(message, Epoch.FIRST_EPOCH));
    }

    private static Envelope envelopeOf(Message message, long epoch) {
        Envelope.Builder envelope = Envelope.newBuilder().setEpoch(epoch);
        return (switch (message) {
                    case StorageMessage storage -> envelope.setStorage(StorageWire.encode(storage));
                    case OrderingMessage ordering -> envelope.setOrdering(OrderingWire.encode(ordering));
                    case ChainMessage chain -> envelope.setChain(ChainWire.encode(chain));
                    case ExecutionMessage execution -> envelope.setExecution(ExecutionWire.encode(execution));
                    case ClientMessage client -> envelope.setClient(ClientWire.encode(client));
                    case OperatorMessage operator -> envelope.setOperator(OperatorWire.encode(operator));
                    case MembershipMessage membership -> envelope.setMembership(MembershipWire.encode(membership));
                })
                .build();
    }

    /** Throws {@link MalformedException}, and nothing else, whatever the bytes. */
    public static Message decode(byte[] frame) {
        return unpack(parse(frame));
    }

    /** Decodes a peer's frame. If it is of a kind that does not travel that way, its layouts are never looked at. */
    public static Optional<Tagged> decode(byte[] frame, Direction direction) {
        Envelope envelope = parse(frame);
        return direction.carries(envelope)
                ? Optional.of(new Tagged(envelope.getEpoch(), unpack(envelope)))
                : Optional.empty();
    }

    private static Envelope parse(byte[] frame) {
        try {
            if (frame.length <= SMALL_FRAME_BYTES) {
                return Envelope.parseFrom(frame);
            }
            FieldLimit.check(frame, Envelope.getDescriptor());
            CodedInputStream in = UnsafeByteOperations.unsafeWrap(frame).newCodedInput();
            // Every field is copied as it is unpacked, so Protobuf need not copy it first.
            in.enableAliasing(true);
            return Envelope.parseFrom(in);
        } catch (IOException e) {
            throw new MalformedException("the frame is not a message");
        }
    }

    private static Message unpack(Envelope envelope) {
        return switch (envelope.getFamilyCase()) {
            case STORAGE -> StorageWire.decode(envelope.getStorage());
            case ORDERING -> OrderingWire.decode(envelope.getOrdering());
            case CHAIN -> ChainWire.decode(envelope.getChain());
            case EXECUTION -> ExecutionWire.decode(envelope.getExecution());
            case CLIENT -> ClientWire.decode(envelope.getClient());
            case OPERATOR -> OperatorWire.decode(envelope.getOperator());
            case MEMBERSHIP -> MembershipWire.decode(envelope.getMembership());
            case FAMILY_NOT_SET -> throw ProtobufFields.unknownKind();
        };
    }
}
