package granary.custody;

import granary.runtime.SetupException;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** A PKCS#11 URI (RFC 7512), which names a token or a key in one. It never holds a PIN, and no error quotes a value. */
public final class Pkcs11Uri {
    private static final String SCHEME = "pkcs11:";
    private static final List<String> OF_TOKEN = List.of("token", "serial", "manufacturer", "model");
    private static final List<String> OF_KEY = List.of("object", "id", "type");
    private static final List<String> OF_QUERY = List.of("module-path", "pin-source");

    /** The values are as they were written, with their escapes. */
    private final Map<String, String> attributes;

    private Pkcs11Uri(Map<String, String> attributes) {
        this.attributes = attributes;
    }

    static boolean begins(String text) {
        return text.startsWith(SCHEME);
    }

    public static Pkcs11Uri parse(String text) {
        require(begins(text), "begins like pkcs11:token=LABEL?module-path=/path/to/library.so");
        var attributes = new LinkedHashMap<String, String>();
        for (String attribute : text.substring(SCHEME.length()).split("[;?&]", -1)) {
            String name = attribute.replaceFirst("(?s)=.*", "");
            require(!name.equals("pin-value"), "must not hold the PIN. Name a file that does, with pin-source");
            require(
                    attribute.matches("[a-z-]+=([^%\\p{Cntrl}]|%\\p{XDigit}{2})+")
                            && (OF_TOKEN.contains(name) || OF_KEY.contains(name) || OF_QUERY.contains(name)),
                    "takes values for these only: %s, %s and %s".formatted(OF_TOKEN, OF_KEY, OF_QUERY));
            require(attributes.put(name, attribute.substring(name.length() + 1)) == null, "gives " + name + " once");
        }
        var uri = new Pkcs11Uri(attributes);
        require(attributes.containsKey("token") || attributes.containsKey("serial"), "needs a token or a serial");
        require(uri.text("module-path").orElse("").startsWith("/"), "needs a module-path that is absolute");
        require(uri.pinFile().map(Path::isAbsolute).orElse(true), "takes only an absolute path as its pin-source");
        return uri;
    }

    Path module() {
        return Path.of(text("module-path").orElseThrow());
    }

    Optional<Path> pinFile() {
        return text("pin-source").map(source -> Path.of(source.replaceFirst("^file:(//)?", "")));
    }

    boolean namesKey() {
        return attributes.containsKey("object") || attributes.containsKey("id");
    }

    /** Returns the URI of the token alone, with its library and the source of its PIN. */
    Pkcs11Uri token() {
        var rest = new LinkedHashMap<>(attributes);
        OF_KEY.forEach(rest::remove);
        return new Pkcs11Uri(rest);
    }

    String tokenName() {
        return "the HSM's token '" + text("token").or(() -> text("serial")).orElseThrow() + "'";
    }

    Pkcs11Uri withId(byte[] id) {
        var more = new LinkedHashMap<>(attributes);
        more.put("id", HexFormat.of().withPrefix("%").formatHex(id));
        return new Pkcs11Uri(more);
    }

    Optional<String> text(String name) {
        return bytes(name).map(value -> new String(value, StandardCharsets.UTF_8));
    }

    Optional<byte[]> bytes(String name) {
        return Optional.ofNullable(attributes.get(name)).map(Pkcs11Uri::unescaped);
    }

    @Override
    public String toString() {
        return SCHEME + joined(false, ";") + "?" + joined(true, "&");
    }

    private String joined(boolean query, String separator) {
        return attributes.entrySet().stream()
                .filter(attribute -> OF_QUERY.contains(attribute.getKey()) == query)
                .map(attribute -> attribute.getKey() + "=" + attribute.getValue())
                .collect(Collectors.joining(separator));
    }

    private static byte[] unescaped(String value) {
        var bytes = new ByteArrayOutputStream();
        String[] parts = value.split("%", -1);
        bytes.writeBytes(parts[0].getBytes(StandardCharsets.UTF_8));
        for (int index = 1; index < parts.length; index++) {
            bytes.write(HexFormat.fromHexDigits(parts[index], 0, 2));
            bytes.writeBytes(parts[index].substring(2).getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }

    private static void require(boolean condition, String rule) {
        if (!condition) {
            throw new SetupException("a PKCS#11 URI " + rule);
        }
    }
}
