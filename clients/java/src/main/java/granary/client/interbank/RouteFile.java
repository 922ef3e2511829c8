package granary.client.interbank;

import granary.client.trade.TradeException;
import granary.client.trade.TradeException.Reason;
import granary.protocol.codec.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;

/** Reads the {@code routes.json} of a member's or a network's folder. No file means no routes. It is thread-safe. */
public final class RouteFile {
    private static final String EMPTY = "[]";

    private record Parsed(String text, RouteTable table) {}

    private final Path path;
    private volatile Parsed last = new Parsed(EMPTY, RouteTable.parse(EMPTY));

    public RouteFile(Path dir) {
        path = dir.resolve("routes.json");
    }

    public Path path() {
        return path;
    }

    /** Reads the file anew. While it is unchanged the same table is returned, which keeps its HTTP connections. */
    public RouteTable read() {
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
