package granary.protocol.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import granary.protocol.codec.MalformedException;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.wire.generated.EnvelopeProto.Envelope;
import java.io.IOException;
import java.util.Optional;

/** Encodes a message as the bytes of one frame, and decodes it again. */
public final class Wire {
    private Wire() {}

    public static byte[] encode(Message message) {
        Envelope.Builder envelope = Envelope.newBuilder();
        return (switch (message) {
                    case StorageMessage storage -> envelope.setStorage(StorageWire.encode(storage));
                    case OrderingMessage ordering -> envelope.setOrdering(OrderingWire.encode(ordering));
                    case ChainMessage chain -> envelope.setChain(ChainWire.encode(chain));
                    case ExecutionMessage execution -> envelope.setExecution(ExecutionWire.encode(execution));
                    case ClientMessage client -> envelope.setClient(ClientWire.encode(client));
                    case OperatorMessage operator -> envelope.setOperator(OperatorWire.encode(operator));
                })
                .build()
                .toByteArray();
    }

    /** Throws {@link MalformedException}, and nothing else, whatever the bytes. */
    public static Message decode(byte[] frame) {
        return unpack(parse(frame));
    }

    /** Decodes a peer's frame. If it is of a kind that does not travel that way, its layouts are never looked at. */
    public static Optional<Message> decode(byte[] frame, Direction direction) {
        return Optional.of(parse(frame)).filter(direction::carries).map(Wire::unpack);
    }

    private static Envelope parse(byte[] frame) {
        try {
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
            case FAMILY_NOT_SET -> throw ProtobufFields.unknownKind();
        };
    }
}
