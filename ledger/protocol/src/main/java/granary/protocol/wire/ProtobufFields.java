package granary.protocol.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Packs values in their fixed layouts into Protobuf's bytes fields, and unpacks them. */
final class ProtobufFields {
    private ProtobufFields() {}

    /** Null is packed as an empty field, which is unambiguous because no layout is empty. */
    static ByteString pack(@Nullable Encodable value) {
        return value == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(value.encode());
    }

    static ByteString packBytes(Bytes bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes.array());
    }

    static List<ByteString> packAll(List<? extends Encodable> values) {
        return values.stream().map(ProtobufFields::pack).toList();
    }

    static <T> T unpack(ByteString field, Function<LayoutReader, T> read) {
        return LayoutReader.decode(field.toByteArray(), read);
    }

    static <T> @Nullable T unpackIfAny(ByteString field, Function<LayoutReader, T> read) {
        return field.isEmpty() ? null : unpack(field, read);
    }

    static Bytes unpackBytes(ByteString field) {
        return Bytes.wrap(field.toByteArray());
    }

    static <T> List<T> unpackAll(List<ByteString> fields, Function<LayoutReader, T> read) {
        return fields.stream().map(field -> unpack(field, read)).toList();
    }

    static <E extends Enum<E>> E named(Class<E> type, String name) {
        return Arrays.stream(type.getEnumConstants())
                .filter(constant -> constant.name().equals(name))
                .findFirst()
                .orElseThrow(ProtobufFields::unknownKind);
    }

    static MalformedException unknownKind() {
        return new MalformedException("unknown kind of message");
    }
}
