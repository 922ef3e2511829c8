package granary.protocol.wire;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Packs values in their fixed layouts into Protobuf's bytes fields, and unpacks them. */
final class ProtobufFields {
    /** A field of this size, such as a piece, is read where it lies in its frame. A smaller one is copied first. */
    private static final int LEAST_READ_IN_PLACE = 1024;

    private ProtobufFields() {}

    /** Null is packed as an empty field, which is unambiguous because no layout is empty. */
    static ByteString pack(@Nullable Encodable value) {
        return value == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(value.encode());
    }

    static ByteString packBytes(Bytes bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes.array());
    }

    static List<ByteString> packAll(List<? extends Encodable> values) {
        var fields = new ArrayList<ByteString>(values.size());
        for (Encodable value : values) {
            fields.add(pack(value));
        }
        return fields;
    }

    static <T> T unpack(ByteString field, Function<LayoutReader, T> read) {
        if (field.size() < LEAST_READ_IN_PLACE) {
            return LayoutReader.decode(field.toByteArray(), read);
        }
        var place = new Place();
        try {
            UnsafeByteOperations.unsafeWriteTo(field, place);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return place.reader.readWhole(read);
    }

    static <T> @Nullable T unpackIfAny(ByteString field, Function<LayoutReader, T> read) {
        return field.isEmpty() ? null : unpack(field, read);
    }

    static Bytes unpackBytes(ByteString field) {
        return Bytes.wrap(field.toByteArray());
    }

    static <T> List<T> unpackAll(List<ByteString> fields, Function<LayoutReader, T> read) {
        var values = new ArrayList<T>(fields.size());
        for (ByteString field : fields) {
            values.add(unpack(field, read));
        }
        return List.copyOf(values);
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

    /** Learns where a parsed field's bytes lie. Protobuf hands them over as one part of an array, and reveals that in no other way. */
    private static final class Place extends ByteOutput {
        LayoutReader reader = new LayoutReader(new byte[0]);

        @Override
        public void writeLazy(byte[] array, int offset, int length) {
            reader = new LayoutReader(array, offset, length);
        }

        @Override
        public void writeLazy(ByteBuffer bytes) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void write(byte one) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void write(byte[] array, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void write(ByteBuffer bytes) {
            throw new UnsupportedOperationException();
        }
    }
}
