package granary.gateway;

import granary.backoffice.iso20022.IbanTable;
import granary.files.settings.HostAndPort;
import granary.files.settings.TomlSettings;
import granary.gateway.access.Permission;
import granary.gateway.access.TokenStore;
import granary.protocol.genesis.Genesis;
import granary.protocol.membership.Address;
import granary.runtime.DirectorySource;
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
 * The settings in a gateway's TOML file. Every setting is optional, and so is the file.
 *
 * @param data the folder of the tokens, the access log and the cache of keys
 * @param sharedTokens a read-only folder from which all replicas take their tokens, the operator's too
 * @param oldTokenMarks where release 0.2 kept its revocations
 * @param ibans the table of IBANs, which need not exist
 * @param withoutToken the permission of a caller who shows no token
 * @param behindProxy whether a reverse proxy terminates TLS for the gateway
 * @param contacts nodes to ask for the present addresses, should none that the gateway knows be left
 */
public record GatewayConfig(
        HostAndPort listen,
        Path data,
        Optional<Path> sharedTokens,
        Path oldTokenMarks,
        Path ibans,
        Set<String> names,
        Set<String> origins,
        Permission withoutToken,
        Optional<TlsFiles> tls,
        boolean behindProxy,
        List<Address> contacts) {
    private static final HostAndPort LOOPBACK = new HostAndPort("127.0.0.1", 7400);
    private static final TomlSettings.Key LISTEN = new TomlSettings.Key("listen", "\"" + LOOPBACK + "\"");
    private static final TomlSettings.Key DATA = new TomlSettings.Key("data", "\"gateway\"");
    private static final TomlSettings.Key TOKENS = new TomlSettings.Key("tokens", "\"/etc/granary-tokens\"");
    private static final TomlSettings.Key NAMES = new TomlSettings.Key("names", "\"ledger.example.org\"");
    private static final TomlSettings.Key ORIGINS = new TomlSettings.Key("origins", "\"https://app.example.org\"");
    private static final TomlSettings.Key READING = new TomlSettings.Key("reading", "\"token\"");
    private static final TomlSettings.Key CERTIFICATE = new TomlSettings.Key("tls_certificate", "\"gateway.crt\"");
    private static final TomlSettings.Key PRIVATE_KEY = new TomlSettings.Key("tls_key", "\"gateway.key\"");
    private static final TomlSettings.Key PLAIN_HTTP = new TomlSettings.Key("plain_http", "\"loopback\"");
    private static final TomlSettings.Key CONTACTS = new TomlSettings.Key("contacts", "\"node.example.org:7001\"");

    /** The TLS certificate and private key, both in PEM. The issuers' certificates may follow the gateway's own. */
    public record TlsFiles(Path certificate, Path key) {}

    /** Reads {@code gateway.toml} in a member's folder. Throws a {@link SetupException} that names every mistake. */
    public static GatewayConfig of(Path dir) {
        Path file = dir.resolve("gateway.toml");
        Path ibans = dir.resolve(IbanTable.FILE);
        Path oldTokenMarks = dir.resolve("revoked-tokens");
        Path usualData = dir.resolve("gateway");
        if (Files.notExists(file)) {
            return new GatewayConfig(
                    LOOPBACK,
                    usualData,
                    Optional.empty(),
                    oldTokenMarks,
                    ibans,
                    Set.of(),
                    Set.of(),
                    Permission.NONE,
                    Optional.empty(),
                    false,
                    List.of());
        }
        var settings = TomlSettings.read(
                file,
                List.of(LISTEN, DATA, TOKENS, NAMES, ORIGINS, READING, CERTIFICATE, PRIVATE_KEY, PLAIN_HTTP, CONTACTS));
        Optional<Path> certificate = settings.text(CERTIFICATE).flatMap(settings.checking(CERTIFICATE, dir::resolve));
        Optional<Path> key = settings.text(PRIVATE_KEY).flatMap(settings.checking(PRIVATE_KEY, dir::resolve));
        var config = new GatewayConfig(
                settings.text(LISTEN)
                        .flatMap(settings.checking(LISTEN, HostAndPort::parse))
                        .orElse(LOOPBACK),
                settings.text(DATA)
                        .flatMap(settings.checking(DATA, path -> existing(dir.resolve(path))))
                        .orElse(usualData),
                settings.text(TOKENS).flatMap(settings.checking(TOKENS, path -> existing(dir.resolve(path)))),
                oldTokenMarks,
                ibans,
                words(settings.text(NAMES)),
                // Origins let other sites' pages use the routes that sign nothing. There are none by default, so that
                // no foreign page can call the gateway. Name one for a web application of your own. There is no gain to
                // measure. See journal/gateway-access.md.
                words(settings.text(ORIGINS)),
                // "open" lets callers read, and send what is signed, with no token. Off because whoever reaches the
                // port could then read the whole ledger. Turn it on only if all of them may. Any gain in speed was not
                // measured. See journal/gateway-access.md.
                isSecond(settings, READING, "token", "open") ? Permission.SEND : Permission.NONE,
                // TLS hides tokens and payments on the wire. Off because it needs a certificate, and the default
                // address is loopback. Turn it on for any other address. Its cost was not measured. See
                // journal/gateway-access.md.
                certificate.flatMap(chain -> key.map(secret -> new TlsFiles(chain, secret))),
                // "behind-proxy" allows plain HTTP beyond loopback, so that a proxy can end TLS. Off because tokens
                // would travel in the clear. Turn it on when only that proxy can reach the address. Any gain in speed
                // was not measured. See journal/gateway-access.md.
                isSecond(settings, PLAIN_HTTP, "loopback", "behind-proxy"),
                settings.text(CONTACTS)
                        .flatMap(settings.checking(CONTACTS, GatewayConfig::addresses))
                        .orElse(List.of()));
        settings.requireNoMistakes();
        if (certificate.isPresent() != key.isPresent()) {
            throw new SetupException(file + ": give both tls_certificate and tls_key, or neither");
        }
        return config;
    }

    public GatewayConfig listeningAt(HostAndPort address) {
        return new GatewayConfig(
                address,
                data,
                sharedTokens,
                oldTokenMarks,
                ibans,
                names,
                origins,
                withoutToken,
                tls,
                behindProxy,
                contacts);
    }

    public String scheme() {
        return tls.isPresent() ? "https" : "http";
    }

    /** Returns the file with the operator's own token, which has no limits. */
    public Path tokenFile() {
        return sharedTokens.orElse(data).resolve("token");
    }

    public TokenStore tokens() {
        return new TokenStore(data.resolve("tokens"), sharedTokens);
    }

    /** Returns where release 0.2 kept its journal of bank files. */
    public Path fileJournal() {
        return data.resolve("files");
    }

    /** Returns the folder of the caches of the member's key logs, which may be lost or copied at any time. */
    public Path keyCache() {
        return data.resolve("keys");
    }

    /** Returns the file in which the gateway keeps the handovers and addresses that it learns. */
    public Path directory() {
        return data.resolve("directory");
    }

    /** All that the folder and its gateway know of where the nodes are. What is learnt is kept in the gateway's data. */
    public DirectorySource directorySource(Genesis genesis, Path genesisFile) {
        return DirectorySource.besideGenesis(genesis, genesisFile)
                .keptIn(directory())
                .withContacts(contacts);
    }

    public Path accessLog() {
        return data.resolve("access");
    }

    /** Tokens must not cross a network in the clear unless the operator has said that they may. */
    void requirePrivateTransport() {
        if (tls.isEmpty() && !behindProxy && !listen.resolve().getAddress().isLoopbackAddress()) {
            throw new SetupException(
                    ("the gateway would take tokens at %s without TLS. Set tls_certificate and tls_key in"
                                    + " gateway.toml, or plain_http = \"behind-proxy\" if only a proxy with TLS can reach it")
                            .formatted(listen));
        }
    }

    /** Returns whether a setting with two possible values has the second. The first is the default. */
    private static boolean isSecond(TomlSettings settings, TomlSettings.Key key, String first, String second) {
        return settings.text(key)
                .flatMap(settings.checking(key, word -> {
                    if (!word.equals(first) && !word.equals(second)) {
                        throw new SetupException("write \"%s\" or \"%s\"".formatted(first, second));
                    }
                    return word.equals(second);
                }))
                .orElse(false);
    }

    private static Path existing(Path folder) {
        if (!Files.isDirectory(folder)) {
            throw new SetupException("there is no folder " + folder + ". Correct the path, mount the disk, or make it");
        }
        return folder;
    }

    private static List<Address> addresses(String text) {
        return words(Optional.of(text)).stream()
                .sorted()
                .map(HostAndPort::parse)
                .map(address -> new Address(address.host(), address.port()))
                .toList();
    }

    private static Set<String> words(Optional<String> text) {
        return text.stream()
                .flatMap(Pattern.compile("[,\\s]+")::splitAsStream)
                .filter(word -> !word.isEmpty())
                .map(word -> word.toLowerCase(Locale.ROOT))
                .collect(Collectors.toUnmodifiableSet());
    }
}
