package granary.backoffice.runs;

import java.time.Instant;

/** A file cannot be paid as it stands, because of what this or another run has done. Some of its rows may have been paid. */
public final class RunStoppedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private RunStoppedException(String message) {
        super(message);
    }

    /** It names no run, since only the user knows which one this file belongs to. */
    static RunStoppedException needsName(String why) {
        return new RunStoppedException(why + """
                , so this file may have been paid, and nothing more was signed. Say which run it belongs to, with --run NAME.
                If it is an earlier file, or corrects one, give the name that pay printed then: what that run paid is not paid again.
                If all its payments are new, give a name that you have never used: every row is then paid""");
    }

    static RunStoppedException replaced(String name) {
        return new RunStoppedException("""
                an edit has replaced this file in the run %s, so nothing more was signed. Go on with the edited file.
                To pay a row that the edit removed, put that row alone in a run with a new name""".formatted(name));
    }

    static RunStoppedException savedEarlier(String name, FileDates last) {
        return new RunStoppedException("""
                this file was saved before the last one that the run %s was given, which is dated %s, so nothing more was signed.
                Go on with that one. If this one is the edit after all, save it again, or give it a later time with touch""".formatted(name, Instant.ofEpochMilli(last.savedMillis())));
    }

    static RunStoppedException overtaken(String name) {
        return new RunStoppedException(
                "another pay has changed the run %s meanwhile, so nothing more was signed. Run the right file again: nobody is paid twice"
                        .formatted(name));
    }
}
