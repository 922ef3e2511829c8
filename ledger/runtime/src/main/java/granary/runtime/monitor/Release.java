package granary.runtime.monitor;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The release that this program belongs to. */
public final class Release {
    /** The project's version, which the build writes into a resource. */
    public static final String VERSION = read();

    private Release() {}

    private static String read() {
        try (InputStream text = Objects.requireNonNull(Release.class.getResourceAsStream("version.txt"))) {
            return new String(text.readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
