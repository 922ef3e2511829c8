package granary.gateway.access;

import granary.protocol.codec.MalformedException;
import granary.runtime.KeyFile;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import granary.runtime.disk.Folders;
import granary.runtime.disk.TimedFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Stores the API tokens that an operator has made, one file for each. A token contains its own name, and its file is
 * read for every request. So a token that another process creates or revokes takes effect at once. The folder can be
 * copied to the member's other gateways, and {@link Revocations} keeps any copy from reviving a token.
 *
 * @param shared a read-only folder of further tokens. A file in {@code folder} outranks one there, which is how one of
 *     those is marked as revoked
 */
public record TokenStore(Path folder, Optional<Path> shared) {
    static final String SHA256 = "[0-9a-f]{64}";

    private static final String NAME = "[a-z0-9][a-z0-9-]{0,39}";
    private static final Pattern TOKEN = Pattern.compile("granary_(" + NAME + ")_[0-9a-f]{64}");
    private static final String SUFFIX = ".json";

    /** An empty file, named by a hash, stands for a revoked token until the ledger has its note. */
    private static final String RETIRED = ".retired";

    public TokenStore(Path folder) {
        this(folder, Optional.empty());
    }

    /**
     * Returns the new token, which cannot be shown again. A name is never reused, so that the access log is
     * unambiguous.
     */
    public String create(String name, TokenGrant grant, Optional<Instant> expires) {
        if (shared.isPresent()) {
            throw new SetupException(
                    "no other replica would know a token that is made here. Make it in the member's own folder, and add its file to "
                            + shared.get());
        }
        if (List.of(ApiCaller.ANONYMOUS, ApiCaller.OPERATOR.name()).contains(name)) {
            throw new SetupException("the gateway itself uses the name '" + name + "'. Choose another");
        }
        String token = "granary_" + name + "_" + HexFormat.of().formatHex(KeyFile.newSecret());
        write(new IssuedToken(name, sha256(token), grant, now(), expires, Optional.empty()), false);
        return token;
    }

    /** Revokes the token in this folder, durably. Other gateways learn of that only from {@link Revocations}. */
    public IssuedToken revoke(String name) {
        IssuedToken revoked = named(name).revokedAt(now());
        // A sibling's file may be copied over this one before the ledger has heard.
        retire(revoked.sha256());
        write(revoked, true);
        return revoked;
    }

    public IssuedToken named(String name) {
        return find(name).orElseThrow(() -> new SetupException("there is no token '" + name + "' in " + folder));
    }

    public List<IssuedToken> all() {
        return names().stream().flatMap(name -> find(name).stream()).toList();
    }

    /** Revokes the token with this hash, whether or not it is still the one of that name. */
    void revokeByHash(String name, String sha256) {
        retire(sha256);
        if (names().contains(name)
                && find(name).filter(token -> token.sha256().equals(sha256)).isPresent()) {
            revoke(name);
        }
    }

    void retire(String sha256) {
        try {
            Folders.sync(Files.write(Files.createDirectories(folder).resolve(sha256 + RETIRED), new byte[0]));
            Folders.sync(folder);
            Folders.sync(folder.resolve(".."));
        } catch (IOException e) {
            throw new SetupException("cannot write in " + folder + ": " + e, e);
        }
    }

    boolean isRetired(String sha256) {
        return Files.exists(folder.resolve(sha256 + RETIRED));
    }

    List<String> retired() {
        return namesIn(folder, RETIRED);
    }

    void forgetRetired(String sha256) {
        try {
            Files.deleteIfExists(folder.resolve(sha256 + RETIRED));
        } catch (IOException e) {
            throw new SetupException("cannot write in " + folder + ": " + e, e);
        }
    }

    List<String> names() {
        return Stream.concat(Stream.of(folder), shared.stream())
                .flatMap(place -> namesIn(place, SUFFIX).stream())
                .distinct()
                .toList();
    }

    private static List<String> namesIn(Path folder, String suffix) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(file -> file.endsWith(suffix))
                    .sorted()
                    .map(file -> file.substring(0, file.length() - suffix.length()))
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw new SetupException("cannot read " + folder + ": " + e, e);
        }
    }

    /** Finds the record of this exact token, valid or not. Throws a {@link SetupException} if its file is damaged. */
    Optional<IssuedToken> recordOf(String token) {
        Matcher parts = TOKEN.matcher(token);
        return parts.matches()
                ? standingOf(parts.group(1)).filter(issued -> issued.sha256().equals(sha256(token)))
                : Optional.empty();
    }

    /** Reads a token within this thread's bound, if it has one. A token that is retired counts as revoked. */
    private Optional<IssuedToken> standingOf(String name) {
        return TimedFiles.read(
                "tokens",
                name,
                () -> find(name).map(token -> isRetired(token.sha256()) ? token.revokedAt(now()) : token));
    }

    /** A token is 256 random bits, so a slow hash would add nothing, and comparing digests gives nothing away. */
    static String sha256(String token) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    Optional<IssuedToken> find(String name) {
        Path own = fileOf(name);
        return read(name, own).or(() -> shared.flatMap(place -> read(name, place.resolve(own.getFileName()))));
    }

    private static Optional<IssuedToken> read(String name, Path file) {
        try {
            return Optional.of(IssuedToken.read(name, JsonMapper.shared().readTree(Files.readAllBytes(file))));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new SetupException("cannot read " + file + ". It must belong to the gateway's user", e);
        } catch (JacksonException | MalformedException | IllegalArgumentException | DateTimeException e) {
            throw new SetupException(file + " is damaged, so its token is refused. Delete it, and make another", e);
        }
    }

    private void write(IssuedToken token, boolean replacing) {
        Path file = fileOf(token.name());
        try {
            Files.createDirectories(folder);
            String text = token.toJson().toPrettyString() + "\n";
            if (replacing) {
                AtomicFile.write(file, text);
            } else {
                AtomicFile.create(file, text);
            }
            Folders.sync(folder.resolve(".."));
        } catch (FileAlreadyExistsException e) {
            throw new SetupException("a token has had the name '" + token.name() + "' already. Choose another", e);
        } catch (IOException e) {
            throw SetupException.unwritable(file, e);
        }
    }

    private Path fileOf(String name) {
        if (!name.matches(NAME)) {
            throw new SetupException("a token's name has 1 to 40 small letters, digits and dashes");
        }
        return folder.resolve(name + SUFFIX);
    }

    private static Instant now() {
        return Instant.now().truncatedTo(ChronoUnit.SECONDS);
    }
}
