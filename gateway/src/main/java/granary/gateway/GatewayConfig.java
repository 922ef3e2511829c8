package granary.gateway;

import granary.member.node.Address;
import granary.member.node.Settings;
import granary.runtime.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a gateway's TOML file says. Every setting is optional, and so is the file.
 *
 * @param data the folder of its journal and its token
 */
public record GatewayConfig(Address listen, Path data, Set<String> names, Set<String> origins) {
    private static final Address LOOPBACK = new Address("127.0.0.1", 7400);
    private static final Settings.Key LISTEN = new Settings.Key("listen", "\"" + LOOPBACK + "\"");
    private static final Settings.Key DATA = new Settings.Key("data", "\"gateway\"");
    private static final Settings.Key NAMES = new Settings.Key("names", "\"ledger.example.org\"");
    private static final Settings.Key ORIGINS = new Settings.Key("origins", "\"https://app.example.org\"");

    /** Reads {@code gateway.toml} in a member's folder. Throws a {@link SetupException} that names every mistake. */
    public static GatewayConfig of(Path dir) {
        Path file = dir.resolve("gateway.toml");
        Path usualData = dir.resolve("gateway");
        if (Files.notExists(file)) {
            return new GatewayConfig(LOOPBACK, usualData, Set.of(), Set.of());
        }
        var settings = Settings.read(file, List.of(LISTEN, DATA, NAMES, ORIGINS));
        var config = new GatewayConfig(
                settings.text(LISTEN)
                        .flatMap(settings.checking(LISTEN, Address::parse))
                        .orElse(LOOPBACK),
                settings.text(DATA)
                        .flatMap(settings.checking(DATA, path -> existing(dir.resolve(path))))
                        .orElse(usualData),
                words(settings.text(NAMES)),
                words(settings.text(ORIGINS)));
        settings.requireNoMistakes();
        return config;
    }

    public GatewayConfig listeningAt(Address address) {
        return new GatewayConfig(address, data, names, origins);
    }

    public Path tokenFile() {
        return data.resolve("token");
    }

    Path journal() {
        return data.resolve("journal");
    }

    private static Path existing(Path folder) {
        if (!Files.isDirectory(folder)) {
            throw new SetupException("there is no folder " + folder + ". Correct the path, mount the disk, or make it");
        }
        return folder;
    }

    private static Set<String> words(Optional<String> text) {
        return text.stream()
                .flatMap(Pattern.compile("[,\\s]+")::splitAsStream)
                .filter(word -> !word.isEmpty())
                .map(word -> word.toLowerCase(Locale.ROOT))
                .collect(Collectors.toUnmodifiableSet());
    }
}
