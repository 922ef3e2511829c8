package granary.cli.terminal;

import java.nio.file.Files;
import java.nio.file.Path;

/** A command, or a group of its options, that can repeat what an earlier try has sent. */
public interface Resumable {
    /**
     * Is asked before the command runs, so it must need no lock and no network, and must not throw. In doubt it answers
     * true, and the command corrects its {@link SendingState} once it knows more.
     */
    boolean mayResume(Path dir);

    /** Whether a try of which this folder shows nothing may have sent it, as when the folder's disk is not mounted. */
    default boolean mayResumeUnrecorded(Path dir) {
        return !Files.exists(dir.resolve("genesis.json"));
    }
}
