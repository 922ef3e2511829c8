package granary.backoffice.runs;

import java.util.Map;

/** A file cannot be paid as it stands, because of what this or another run has done. Some of its rows may have been paid. */
public final class RunStoppedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private static final int NO_VERSION = -1;

    private final int version;

    private RunStoppedException(String message) {
        this(message, NO_VERSION);
    }

    private RunStoppedException(String message, int version) {
        super(message);
        this.version = version;
    }

    /** Returns what a program needs beside the message. */
    public Map<String, Object> fields() {
        return version == NO_VERSION ? Map.of() : Map.of("version", version);
    }

    /** It names no run, since only the user knows which one this file belongs to. */
    static RunStoppedException needsName(String why) {
        return new RunStoppedException(why + """
                , so this file may have been paid, and nothing more was signed. Say which run it belongs to, with --run NAME.
                If it is an earlier file, or corrects one, give the name that pay printed then: what that run paid is not paid again.
                If all its payments are new, give a name that you have never used: every row is then paid""");
    }

    static RunStoppedException hasAnotherFile(String name, int version) {
        String message = version == 0
                ? "the run %s has no file to replace, so nothing was signed. Check its name".formatted(name)
                : """
                the run %s is at version %d, which has other rows. This file has changed nothing, so a row that it leaves out may still be paid.
                If it is from before an edit, go on with the edited file. If it is the edit, add --replaces %2$d""".formatted(name, version);
        return new RunStoppedException(message, version);
    }

    static RunStoppedException overtaken(String name) {
        return new RunStoppedException(
                "another pay has changed the run %s meanwhile, so nothing more was signed. Run the right file again: nobody is paid twice"
                        .formatted(name));
    }
}
