package granary.member.ceremony;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import granary.protocol.codec.JsonErrors;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes the files that members hand each other. Input is untrusted, and writes are atomic. */
public final class PublicFiles {
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(
                    DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .build();

    private PublicFiles() {}

    public static <D, T> T readJson(Path file, String what, Class<D> shape, Function<D, T> check) {
        return read(file, what, JSON.readerFor(shape), check);
    }

    /** A field may be left out if its annotation lets it be null. */
    static <D, T> T readJsonWithOptionalFields(Path file, String what, Class<D> shape, Function<D, T> check) {
        return read(
                file,
                what,
                JSON.readerFor(shape).without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES),
                check);
    }

    private static <D, T> T read(Path file, String what, ObjectReader reader, Function<D, T> check) {
        String refusal = file + " is not a usable " + what + ": ";
        try {
            D document = reader.readValue(Files.readAllBytes(file));
            if (document == null) {
                throw new MalformedException("it is empty");
            }
            return check.apply(document);
        } catch (NoSuchFileException e) {
            throw new SetupException("there is no file " + file, e);
        } catch (JacksonException e) {
            throw new SetupException(refusal + JsonErrors.describe(e), e);
        } catch (IOException | MalformedException e) {
            throw new SetupException(refusal + e.getMessage(), e);
        }
    }

    public static void writeJson(Path file, Object document) {
        write(file, JSON.writeValueAsString(document) + "\n");
    }

    static void write(Path file, String text) {
        write(file, text.getBytes(StandardCharsets.UTF_8));
    }

    static void write(Path file, byte[] contents) {
        try {
            AtomicFile.publish(AtomicFile.targetOf(file), contents);
        } catch (IOException e) {
            throw SetupException.unwritable(file, e);
        }
    }

    public static PublicKey key(String hex) {
        return PublicKey.of(bytes(hex, PublicKey.BYTES, "a public key"));
    }

    public static Signature signature(String hex) {
        return Signature.of(bytes(hex, Signature.BYTES, "a signature"));
    }

    public static byte[] bytes(String hex, int length, String what) {
        MalformedException.require(
                hex.length() == 2 * length && hex.chars().allMatch(HexFormat::isHexDigit),
                what + " must be " + 2 * length + " hexadecimal digits");
        return HexFormat.of().parseHex(hex);
    }
}
