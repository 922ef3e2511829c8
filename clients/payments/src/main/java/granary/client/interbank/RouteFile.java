package granary.client.interbank;

import granary.client.trade.TradeException;
import granary.client.trade.TradeException.Reason;
import granary.protocol.codec.MalformedException;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import granary.runtime.disk.TimedFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/** Reads and changes the {@code routes.json} of a member's or a network's folder. No file means no routes. It is thread-safe. */
public final class RouteFile {
    private static final String EMPTY = "[]";
    private static final String WITHDRAWN = "withdrawn-routes.json";

    private record Parsed(String text, RouteTable table) {}

    private final Path path;
    private volatile Parsed last = new Parsed(EMPTY, RouteTable.parse(EMPTY));

    public RouteFile(Path dir) {
        path = dir.resolve("routes.json");
    }

    public Path path() {
        return path;
    }

    /**
     * Changes the routes, whatever other processes do meanwhile, and returns the new ones. Those of the folder's own that
     * this ends are recorded as withdrawn.
     */
    public RouteTable change(UnaryOperator<RouteTable> change) {
        // A file lock keeps out other processes, but not other threads.
        synchronized (RouteFile.class) {
            try (var lockFile = FileChannel.open(
                            path.resolveSibling("routes.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = lockFile.lock()) {
                RouteTable before = read();
                RouteTable after = change.apply(before);
                List<Route> withdrawn = withdrawn().all();
                List<Route> ended = Stream.concat(withdrawn.stream(), before.all().stream())
                        .filter(route ->
                                route.gateway().isEmpty() && !after.all().contains(route))
                        .distinct()
                        .toList();
                if (!ended.equals(withdrawn)) {
                    write(path.resolveSibling(WITHDRAWN), new RouteTable(ended));
                }
                write(path, after);
                return after;
            } catch (IOException e) {
                throw SetupException.unwritable(path, e);
            }
        }
    }

    /** Returns the routes that this folder has signed for and then ended. Any other that it lacks, a replica may have. */
    public RouteTable withdrawn() {
        return TimedFiles.read("withdrawn routes", this, this::readWithdrawn);
    }

    private RouteTable readWithdrawn() {
        try {
            return RouteTable.parse(Files.readString(path.resolveSibling(WITHDRAWN)));
        } catch (IOException | JacksonException | MalformedException | IllegalArgumentException _) {
            // Without the record, a refusal ends nothing.
            return new RouteTable(List.of());
        }
    }

    private static void write(Path file, RouteTable routes) throws IOException {
        AtomicFile.replace(file, out -> out.write(routes.toJson().toPrettyString() + "\n"));
    }

    /** Reads the file anew. While it is unchanged the same table is returned, which keeps its HTTP connections. */
    public RouteTable read() {
        return TimedFiles.read("routes", this, this::readNow);
    }

    private RouteTable readNow() {
        try {
            String text = Files.exists(path) ? Files.readString(path) : EMPTY;
            Parsed parsed = last;
            if (!text.equals(parsed.text())) {
                parsed = new Parsed(text, RouteTable.parse(text));
                last = parsed;
            }
            return parsed.table();
        } catch (IOException | JacksonException | MalformedException | IllegalArgumentException e) {
            throw new TradeException(Reason.NO_ROUTE, path + " cannot be used: " + e.getMessage());
        }
    }
}
