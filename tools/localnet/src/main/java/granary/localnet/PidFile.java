package granary.localnet;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A pid file that identifies one process safely. Process ids are reused, so the file also holds when the process
 * started. It holds its own path too, so that commands in a copy of a network's folder cannot signal the original's
 * nodes.
 */
record PidFile(Path file) {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
    private static final boolean LINUX = Files.exists(BOOT_ID);
    // These are fields of /proc/PID/stat, counted from the end of the command's name.
    private static final int STATE = 0;
    private static final int THREADS = 17;
    private static final int START_TICKS = 19;

    /** Writes nothing if the process has ended already. */
    void write(ProcessHandle process) throws IOException {
        Optional<String> description = describe(process);
        if (description.isPresent()) {
            Files.writeString(file, description.get());
        }
    }

    /** The result is empty unless the very process that was recorded is still running. */
    Optional<ProcessHandle> process() {
        try {
            String written = Files.readString(file);
            return ProcessHandle.of(Long.parseLong(written.lines().findFirst().orElse("")))
                    .filter(process -> describe(process).equals(Optional.of(written)));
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

    private Optional<String> describe(ProcessHandle process) {
        try {
            Path home = file.resolve("..").normalize().toRealPath();
            return start(process).map(start -> process.pid() + "\n" + start + "\n" + home + "\n");
        } catch (IOException gone) {
            return Optional.empty();
        }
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
