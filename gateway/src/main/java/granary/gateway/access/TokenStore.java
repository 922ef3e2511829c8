package granary.gateway.access;

import granary.client.journal.MachineMemory;
import granary.protocol.codec.MalformedException;
import granary.runtime.KeyFile;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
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
 * read for every request. So a token that another process creates or revokes takes effect at once.
 *
 * @param revocations has a second record of each revoked token and the {@link TokenMarks}, which outlast a restore of
 *     {@code folder}
 * @param machine has a third record, which outlasts a snapshot of the disk
 */
public record TokenStore(Path folder, Path revocations, MachineMemory machine) {
    private static final String NAME = "[a-z0-9][a-z0-9-]{0,39}";
    private static final Pattern TOKEN = Pattern.compile("granary_(" + NAME + ")_[0-9a-f]{64}");
    private static final String SUFFIX = ".json";

    public TokenStore(Path folder, Path revocations) {
        this(folder, revocations, MachineMemory.LOCAL);
    }

    /**
     * Returns the new token, which cannot be shown again. A name is never reused, so that the access log is
     * unambiguous.
     */
    public String create(String name, TokenGrant grant, Optional<Instant> expires) {
        if (List.of(ApiCaller.ANONYMOUS, ApiCaller.OPERATOR.name()).contains(name)) {
            throw new SetupException("the gateway itself uses the name '" + name + "'. Choose another");
        }
        String token = "granary_" + name + "_" + HexFormat.of().formatHex(KeyFile.newSecret());
        write(folder, new IssuedToken(name, sha256(token), grant, now(), expires, Optional.empty()), false);
        marks().make(name, sha256(token));
        return token;
    }

    /** The revocation is on disk when this returns. */
    public IssuedToken revoke(String name) {
        IssuedToken revoked = find(name)
                .orElseThrow(() -> new SetupException("there is no token '" + name + "' in " + folder))
                .revokedAt(now());
        write(folder, revoked, true);
        write(revocations, revoked, true);
        marks().remove(name);
        memory().noteRevoked(revoked.sha256());
        return revoked;
    }

    /** Writes down again the revocations that a snapshot has taken off the disk, before a reboot takes them too. */
    public void repeatForgottenRevocations() {
        for (String name : names()) {
            if (marks().lastMarked(name)
                    .filter(sha256 -> memory().isRevoked(sha256) && marks().vouchFor(name, sha256))
                    .isPresent()) {
                marks().remove(name);
            }
        }
    }

    /** Whether anything shows that the operator's own token has not been replaced since. If so, it is marked again. */
    public boolean keepOperators(byte[] secret) {
        String sha256 = operatorSha256(secret);
        boolean marked = marks().vouchFor(ApiCaller.OPERATOR.name(), sha256);
        if (memory().isRevoked(sha256) || !memory().isOperators(sha256).orElse(marked)) {
            return false;
        } else if (!marked) {
            marks().make(ApiCaller.OPERATOR.name(), sha256);
        }
        memory().noteOperators(sha256);
        return true;
    }

    /** Makes this the operator's own token, and revokes the last one. */
    public void replaceOperators(byte[] secret) {
        marks().lastMarked(ApiCaller.OPERATOR.name()).ifPresent(memory()::noteRevoked);
        marks().make(ApiCaller.OPERATOR.name(), operatorSha256(secret));
        memory().noteOperators(operatorSha256(secret));
    }

    public List<IssuedToken> all() {
        return names().stream().flatMap(name -> find(name).stream()).toList();
    }

    private List<String> names() {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(file -> file.endsWith(SUFFIX))
                    .sorted()
                    .map(file -> file.substring(0, file.length() - SUFFIX.length()))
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
                ? find(parts.group(1)).filter(issued -> issued.sha256().equals(sha256(token)))
                : Optional.empty();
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

    static String operatorSha256(byte[] secret) {
        return sha256(HexFormat.of().formatHex(secret));
    }

    private TokenMemory memory() {
        return new TokenMemory(machine, revocations);
    }

    private TokenMarks marks() {
        return new TokenMarks(revocations);
    }

    /** A token whose mark is gone or is a copy may have been revoked meanwhile, and so counts as revoked. */
    private Optional<IssuedToken> find(String name) {
        return read(folder, name)
                .map(issued -> read(revocations, name)
                        .filter(revoked -> revoked.sha256().equals(issued.sha256()))
                        .orElse(issued))
                .map(issued -> marks().vouchFor(name, issued.sha256()) && !memory().isRevoked(issued.sha256())
                        ? issued
                        : issued.revokedAt(now()));
    }

    private static Optional<IssuedToken> read(Path folder, String name) {
        Path file = fileOf(folder, name);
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

    private static void write(Path folder, IssuedToken token, boolean replacing) {
        Path file = fileOf(folder, token.name());
        try {
            Files.createDirectories(folder);
            Path partial = Files.createTempFile(folder, ".writing", null);
            try {
                Files.writeString(
                        partial,
                        token.toJson().toPrettyString() + "\n",
                        StandardOpenOption.WRITE,
                        StandardOpenOption.SYNC);
                if (replacing) {
                    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
                } else {
                    // Unlike a move, a link fails atomically if the name is taken.
                    Files.createLink(file, partial);
                }
            } finally {
                Files.deleteIfExists(partial);
            }
            Folders.sync(folder);
            Folders.sync(folder.resolve(".."));
        } catch (FileAlreadyExistsException e) {
            throw new SetupException("a token has had the name '" + token.name() + "' already. Choose another", e);
        } catch (IOException e) {
            throw new SetupException("cannot write " + file + ": " + e, e);
        }
    }

    private static Path fileOf(Path folder, String name) {
        if (!name.matches(NAME)) {
            throw new SetupException("a token's name has 1 to 40 small letters, digits and dashes");
        }
        return folder.resolve(name + SUFFIX);
    }

    private static Instant now() {
        return Instant.now().truncatedTo(ChronoUnit.SECONDS);
    }
}
