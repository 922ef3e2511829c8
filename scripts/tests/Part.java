import java.nio.file.Path;
import java.util.List;

/**
 * One process of a test run.
 *
 * @param name what its log is called
 * @param rerun the arguments of {@code granary test} that run it again
 * @param cores how many cores it has to itself
 * @param seconds about how long it takes, so that long parts can start first
 */
record Part(String name, String rerun, Kind kind, int cores, int seconds, Path folder, List<String> command) {
    /** The part that builds and installs the release's archive. */
    static final String ARCHIVE = "archive";

    /** The name that has the archive built, and the parts that can use it run against it. */
    static final String RELEASE = "release";

    /** Such a part can start only once the archive has been installed. */
    boolean usesArchive() {
        return !name.equals(ARCHIVE) && List.of(rerun.split(" ")).contains(RELEASE);
    }

    enum Kind {
        /** JUnit's console launcher. */
        JUNIT,
        /** A script, which counts as one test. */
        SCRIPT,
        /** A script that needs the machine's network for Maven or npm. None starts a stopped network again. */
        DOWNLOADING_SCRIPT
    }
}
