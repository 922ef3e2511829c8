package granary.localnet;

import granary.member.node.ProductionNode;
import granary.protocol.membership.Directory;
import granary.runtime.SetupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts, signals and stops the node processes of one local network, which it tracks by their pid files. */
final class NodeProcesses {
    private static final Duration TIME_TO_STOP = Duration.ofSeconds(15);
    private static final Duration TIME_TO_DIE = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(10);

    private final NetworkFolder networkFolder;
    private final Set<NodeHome> unstarted = ConcurrentHashMap.newKeySet();

    NodeProcesses(NetworkFolder networkFolder) {
        this.networkFolder = networkFolder;
    }

    /** This process has just made the nodes' keys, so a node that it starts for the first time has signed nothing. */
    void onKeysMade(Collection<NodeHome> nodes) {
        unstarted.addAll(nodes);
    }

    Optional<ProcessHandle> of(NodeHome node) {
        return node.pidFile().process();
    }

    boolean isPaused(NodeHome node) {
        return node.pidFile().isPaused();
    }

    List<NodeHome> running(Collection<NodeHome> nodes) {
        return nodes.stream().filter(node -> of(node).isPresent()).toList();
    }

    /** Starts the nodes that are not running, and returns them. */
    List<NodeHome> start(Collection<NodeHome> nodes, Directory directory, NodeProgram nodeProgram) {
        return networkFolder.exclusively(() -> {
            var command = new JavaCommand(networkFolder, directory, nodeProgram);
            List<NodeHome> stopped =
                    nodes.stream().distinct().filter(node -> of(node).isEmpty()).toList();
            for (NodeHome node : stopped) {
                // Deleting the folder is how a local node loses its disk. A member's node would refuse to start.
                Files.createDirectories(node.files().dataDir());
                ProcessBuilder program = command.of(node);
                // The log shows a start by another process.
                if (unstarted.remove(node) && !Files.exists(node.log())) {
                    program.environment()
                            .put(
                                    ProductionNode.KEY_MAKER_VARIABLE,
                                    Long.toString(ProcessHandle.current().pid()));
                }
                launch(node.pidFile(), program);
            }
            return stopped;
        });
    }

    void stop(Collection<NodeHome> nodes) {
        nodes.forEach(node -> of(node).ifPresent(ProcessHandle::destroy));
        signal("CONT", nodes);
        kill(awaitEnd(nodes, TIME_TO_STOP));
    }

    void kill(Collection<NodeHome> nodes) {
        nodes.forEach(node -> of(node).ifPresent(ProcessHandle::destroyForcibly));
        List<NodeHome> survivors = awaitEnd(nodes, TIME_TO_DIE);
        if (!survivors.isEmpty()) {
            throw new SetupException("could not end the processes of "
                    + survivors.stream().map(NodeHome::seat).toList());
        }
    }

    /** This runs {@code kill}, because Java can send no signal but TERM and KILL. */
    void signal(String name, Collection<NodeHome> nodes) {
        String pids = nodes.stream()
                .flatMap(node -> of(node).stream())
                .map(process -> Long.toString(process.pid()))
                .collect(Collectors.joining(" "));
        try {
            if (!pids.isEmpty()) {
                new ProcessBuilder("sh", "-c", "kill -s " + name + " " + pids)
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .onExit()
                        .join();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the last line of a log that is not part of a stack trace. It says why the process ended, if it has. */
    static String lastLogLine(Path log) {
        try (Stream<String> lines = Files.lines(log, StandardCharsets.ISO_8859_1)) {
            return lines.filter(line -> !line.isBlank() && !line.startsWith("\t"))
                    .reduce((_, later) -> later)
                    .map(line -> line.replaceFirst("^granary: ", ""))
                    .orElse("its log is empty");
        } catch (IOException e) {
            return "it has no log";
        }
    }

    static void launch(PidFile pidFile, ProcessBuilder command) throws IOException {
        Process process = command.start();
        try {
            pidFile.write(process.toHandle());
        } catch (IOException e) {
            // Without its pid file, nothing could stop the process later.
            process.destroyForcibly();
            throw e;
        }
    }

    private List<NodeHome> awaitEnd(Collection<NodeHome> nodes, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<NodeHome> left = running(nodes);
        while (!left.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL.toNanos());
            left = running(left);
        }
        return left;
    }
}
