package granary.localnet;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A pid file that identifies one process safely. Process ids are reused, so the file also holds when the process
 * started. It holds its folder's path and inode too. A copy of a network's folder has neither, so its commands cannot
 * signal the original's nodes, while a renamed folder still has the inode.
 */
record PidFile(Path file) {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
    private static final boolean LINUX = Files.exists(BOOT_ID);
    // These are lines of the file.
    private static final int PID = 0;
    private static final int START = 1;
    private static final int PATH = 2;
    // These are fields of /proc/PID/stat, counted from the end of the command's name.
    private static final int STATE = 0;
    private static final int THREADS = 17;
    private static final int START_TICKS = 19;

    /** Writes nothing if the process has ended already. */
    void write(ProcessHandle process) throws IOException {
        Optional<String> start = start(process);
        if (start.isPresent()) {
            Files.write(file, List.of(Long.toString(process.pid()), start.get(), folder().toString(), inode()));
        }
    }

    /** The result is empty unless the very process that was recorded is still running. */
    Optional<ProcessHandle> process() {
        try {
            List<String> lines = Files.readAllLines(file);
            if (!lines.contains(folder().toString()) && !lines.contains(inode())) {
                return Optional.empty();
            }
            Optional<ProcessHandle> process = ProcessHandle.of(Long.parseLong(lines.get(PID)));
            return process.isPresent() && start(process.get()).equals(Optional.of(lines.get(START)))
                    ? process
                    : Optional.empty();
        } catch (IOException | NumberFormatException noProcess) {
            return Optional.empty();
        }
    }

    boolean isPaused() {
        return process()
                .flatMap(PidFile::stat)
                .filter(stat -> stat.get(STATE).equals("T"))
                .isPresent();
    }

    /** Returns the path that the folder had when its last process was started. */
    Optional<Path> startedIn() {
        try {
            return Files.readAllLines(file).stream().skip(PATH).findFirst().map(Path::of);
        } catch (IOException | InvalidPathException neverStarted) {
            return Optional.empty();
        }
    }

    boolean wasStartedHere() {
        try {
            return startedIn().equals(Optional.of(folder()));
        } catch (IOException gone) {
            return false;
        }
    }

    private Path folder() throws IOException {
        return file.resolve("..").normalize().toRealPath();
    }

    private String inode() throws IOException {
        return "inode " + Files.getAttribute(folder(), "unix:dev") + " " + Files.getAttribute(folder(), "unix:ino");
    }

    /** On Linux this reads /proc, since Java's start time moves when the clock is set, and a zombie seems alive. */
    private static Optional<String> start(ProcessHandle process) throws IOException {
        if (!LINUX) {
            return process.info().startInstant().map(Instant::toString);
        }
        String boot = Files.readString(BOOT_ID).strip();
        return stat(process)
                .filter(stat -> !stat.get(STATE).matches("[ZX]") || Integer.parseInt(stat.get(THREADS)) > 1)
                .map(stat -> boot + " " + stat.get(START_TICKS));
    }

    private static Optional<List<String>> stat(ProcessHandle process) {
        try {
            String line = Files.readString(Path.of("/proc/" + process.pid() + "/stat"), StandardCharsets.ISO_8859_1);
            return Optional.of(List.of(line.substring(line.lastIndexOf(')') + 2).split(" ", -1)));
        } catch (IOException gone) {
            return Optional.empty();
        }
    }
}
