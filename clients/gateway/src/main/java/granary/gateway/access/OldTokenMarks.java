package granary.gateway.access;

import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The folder {@code revoked-tokens} of release 0.2. A token was valid only while it had a mark there, whose change time
 * was the one in its stamp. This carries the revocations over to the token files, once, and then empties the folder.
 */
public record OldTokenMarks(Path folder) {
    private static final String STAMP = ".stamp";

    private record Stamp(String sha256, long changedNanos, boolean marked, boolean copied) {}

    /** It can be killed and repeated. */
    public void moveInto(TokenStore tokens, Path operatorFile) {
        if (!Files.isDirectory(folder)) {
            return;
        }
        try (Stream<Path> listing = Files.list(folder)) {
            List<Path> files = listing.toList();
            Optional<Stamp> operator = stamp(ApiCaller.OPERATOR.name());
            for (Path file : files) {
                String name = file.getFileName().toString().replaceFirst("\\.stamp$", "");
                Optional<Stamp> stamp = stamp(name).filter(_ -> !name.equals(ApiCaller.OPERATOR.name()));
                if (stamp.isPresent() && !wasValid(stamp.get(), operator)) {
                    tokens.revokeByHash(name, stamp.get().sha256());
                }
            }
            if (operator.isPresent() && Files.exists(operatorFile)) {
                String present = OperatorToken.sha256Of(operatorFile);
                if (!present.equals(operator.get().sha256())) {
                    tokens.retire(present);
                }
            } else {
                operator.ifPresent(given -> tokens.retire(given.sha256()));
            }
            // A stamp with no mark means a revocation, and the operator's dates the others, so it goes after them.
            for (Path file : files) {
                if (file.toString().endsWith(STAMP) && !file.endsWith(ApiCaller.OPERATOR.name() + STAMP)) {
                    Files.deleteIfExists(file);
                }
            }
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
        } catch (IOException | NumberFormatException e) {
            throw new SetupException("cannot take over the revocations in " + folder + ": " + e, e);
        }
    }

    /**
     * The folder may have been copied for the upgrade, which changes every mark. The operator's was made anew at the
     * first start after any earlier copy, so tokens that are older than it had ended then.
     */
    private static boolean wasValid(Stamp token, Optional<Stamp> operator) {
        return token.marked()
                && (!token.copied()
                        || operator.filter(own -> own.copied() && own.changedNanos() <= token.changedNanos())
                                .isPresent());
    }

    private Optional<Stamp> stamp(String name) throws IOException {
        Path file = folder.resolve(name + STAMP);
        String[] words = Files.exists(file) ? Files.readString(file).strip().split(" ", -1) : new String[0];
        if (words.length != 2 || !words[0].matches(TokenStore.SHA256)) {
            return Optional.empty();
        }
        Path mark = folder.resolve(name + ".mark");
        long nanos = Long.parseLong(words[1]);
        boolean marked = Files.exists(mark);
        return Optional.of(new Stamp(
                words[0],
                nanos,
                marked,
                marked && ((FileTime) Files.getAttribute(mark, "unix:ctime")).to(TimeUnit.NANOSECONDS) != nanos));
    }
}
