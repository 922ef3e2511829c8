package granary.protocol.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import granary.protocol.codec.MalformedException;
import java.io.IOException;

/**
 * Limits the number of a frame's fields before Protobuf builds them. A field takes two bytes of a frame and up to
 * hundreds of the heap, so a limit on the frame's size alone would let one frame fill a node's whole heap.
 */
final class FieldLimit {
    /** This is over twice as many as in the largest honest message: 1,024 results, each of another block. */
    private static final int MAX_FIELDS = 8192;

    private final CodedInputStream in;
    private int fields;

    private FieldLimit(byte[] frame) {
        in = CodedInputStream.newInstance(frame);
    }

    static void check(byte[] frame, Descriptor type) throws IOException {
        new FieldLimit(frame).count(type);
    }

    /** No message of ours contains its own kind, which bounds the depth. */
    private void count(Descriptor type) throws IOException {
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            int wireType = WireFormat.getTagWireType(tag);
            MalformedException.require(++fields <= MAX_FIELDS, "the frame has too many fields");
            MalformedException.require(
                    wireType != WireFormat.WIRETYPE_START_GROUP && wireType != WireFormat.WIRETYPE_END_GROUP,
                    "the frame has a group");
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field != null
                    && field.getType() == FieldDescriptor.Type.MESSAGE
                    && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                int outerLimit = in.pushLimit(in.readRawVarint32());
                count(field.getMessageType());
                in.popLimit(outerLimit);
            } else {
                in.skipField(tag);
            }
        }
    }
}
