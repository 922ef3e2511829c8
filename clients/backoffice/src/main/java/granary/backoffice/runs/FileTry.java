package granary.backoffice.runs;

import granary.protocol.crypto.HashDomain;
import granary.protocol.keys.Fingerprint;
import granary.runtime.SetupException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Dates the file of one try, and notes it in the folder, so that it keeps its place among the run's files if it is exported
 * or copied anew. The note is of its bytes until the ledger has answered, since its rows cannot be read before that.
 */
public final class FileTry {
    private final TriedFiles notes;
    private final String bytesDigest;
    private final boolean wasNotedBefore;
    private final long savedMillis;

    private FileTry(TriedFiles notes, String bytesDigest, long savedMillis) {
        this.notes = notes;
        this.bytesDigest = bytesDigest;
        this.savedMillis = savedMillis;
        wasNotedBefore = notes.get(bytesDigest).isPresent();
    }

    /** Must come before anything that can fail or wait. A file without a run's name is no edit, and needs no note. */
    public static FileTry begin(Path dir, Optional<String> run, Path file, boolean onlyCheck) {
        TriedFiles notes = run.filter(_ -> Files.isDirectory(dir))
                .map(name -> TriedFiles.read(dir, PaymentRuns.requireName(name), onlyCheck))
                .orElseGet(TriedFiles::inMemory);
        long nowMillis = System.currentTimeMillis();
        if (!Files.isRegularFile(file)) {
            return new FileTry(notes, "", nowMillis);
        }
        long savedMillis = savedMillisOf(file);
        var tried = new FileTry(notes, digestOf(file), savedMillis);
        if (!tried.wasNotedBefore) {
            notes.put(tried.bytesDigest, new FileDates(savedMillis, nowMillis));
        }
        return tried;
    }

    static FileTry ofRowsMadeNow() {
        return new FileTry(TriedFiles.inMemory(), "", System.currentTimeMillis());
    }

    /** Must follow the reading of the rows, or those of one form of the file could get the dates of another. */
    public void requireUnchanged(Path file) {
        if (Files.isRegularFile(file) && savedMillisOf(file) != savedMillis) {
            throw new SetupException(
                    file + " has changed since this command began, so nothing more was signed. Run it again");
        }
    }

    /** Drops the note of the bytes, as for a file whose rows cannot be read. */
    public void forgetBytes() {
        notes.remove(bytesDigest);
    }

    /** Returns the file's time of change, and when its rows were first tried. */
    FileDates note(Fingerprint rows, long ledgerMillis) {
        // A note of bytes goes by the local clock, which may be fast.
        notes.all()
                .forEach((digest, dates) ->
                        notes.put(digest, dates.triedAt(Math.min(dates.triedMillis(), ledgerMillis))));
        FileDates first = notes.get(rows.toString())
                .or(() -> notes.get(bytesDigest).filter(_ -> wasNotedBefore))
                .orElse(new FileDates(savedMillis, ledgerMillis));
        notes.put(rows.toString(), first);
        forgetBytes();
        return new FileDates(savedMillis, first.triedMillis());
    }

    void forget(Fingerprint rows) {
        notes.remove(rows.toString());
    }

    /** Of two files that are tried side by side, the one that was saved later is the edit, whichever began first. */
    void overtakenBy(FileDates other, Fingerprint rows, long ledgerMillis) {
        notes.get(rows.toString())
                .filter(first -> first.wasSavedAfter(other))
                .ifPresent(first -> notes.put(rows.toString(), first.triedAt(ledgerMillis)));
    }

    /** Returns the dates of the folder's other files that were saved before this one. */
    Stream<FileDates> earlierFiles(Fingerprint rows) {
        return notes.all().entrySet().stream()
                .filter(note -> !note.getKey().equals(rows.toString()))
                .map(Map.Entry::getValue)
                .filter(dates -> dates.savedMillis() < savedMillis);
    }

    /** Returns the dates of an edit of this file that the folder has seen and the ledger has not, unless it is dated ahead. */
    Optional<FileDates> unsentEditOf(FileDates own, Fingerprint rows) {
        return notes.all().entrySet().stream()
                .filter(note -> !note.getKey().equals(rows.toString()))
                .map(Map.Entry::getValue)
                .filter(other -> other.wasSavedAfter(own)
                        && other.wasTriedAfter(own)
                        && other.savedMillis() <= System.currentTimeMillis())
                .findFirst();
    }

    private static long savedMillisOf(Path file) {
        try {
            return Files.getLastModifiedTime(file).toMillis();
        } catch (IOException e) {
            throw SetupException.unreadable(file, e);
        }
    }

    private static String digestOf(Path file) {
        try (var in = new DigestInputStream(Files.newInputStream(file), HashDomain.LEAF.begin())) {
            in.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(in.getMessageDigest().digest());
        } catch (IOException e) {
            throw SetupException.unreadable(file, e);
        }
    }
}
