package granary.protocol.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fixed layouts into and out of Protobuf's bytes fields. */
final class Fields {
    private Fields() {}

    /** Nothing packs to no bytes, which no layout does. */
    static ByteString pack(@Nullable Encodable value) {
        return value == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(value.encode());
    }

    static ByteString packBytes(Bytes bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes.array());
    }

    static List<ByteString> packAll(List<? extends Encodable> values) {
        return values.stream().map(Fields::pack).toList();
    }

    static <T> T unpack(ByteString field, Function<Reader, T> read) {
        return Reader.decode(field.toByteArray(), read);
    }

    static <T> @Nullable T unpackIfAny(ByteString field, Function<Reader, T> read) {
        return field.isEmpty() ? null : unpack(field, read);
    }

    static Bytes unpackBytes(ByteString field) {
        return Bytes.wrap(field.toByteArray());
    }

    static <T> List<T> unpackAll(List<ByteString> fields, Function<Reader, T> read) {
        return fields.stream().map(field -> unpack(field, read)).toList();
    }

    static <E extends Enum<E>> E named(Class<E> type, String name) {
        return Arrays.stream(type.getEnumConstants())
                .filter(constant -> constant.name().equals(name))
                .findFirst()
                .orElseThrow(Fields::unknownKind);
    }

    static MalformedException unknownKind() {
        return new MalformedException("unknown kind of message");
    }
}
