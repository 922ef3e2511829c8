package granary.gateway.api;

import granary.gateway.http.ApiCall;
import granary.gateway.http.MemoryCosts;
import granary.protocol.state.Seal;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/**
 * Streams a feed as server-sent events, with backpressure: the next page is not requested until the last has been
 * written. So a slow reader holds one page and loses nothing, and the server's idle timeout drops a reader that has
 * stopped. The stream ends when its token expires or is revoked.
 */
record FeedStream(ApiCall call, FreshReads reads) {
    static final Duration WAIT_FOR_NEWS = Duration.ofSeconds(2);
    static final Duration PAGE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** A verified page of any feed, whose JSON is made only once there is memory for it. */
    record Page<C>(C nextCursor, int entries, Seal seal, Supplier<ObjectNode> json) {}

    /** @param parse is given the name of the header or parameter, and the cursor's text */
    <C> void run(BiFunction<String, String, C> parse, Function<C, Page<C>> pageAt) throws InterruptedException {
        C cursor = Optional.ofNullable(call.context().header("Last-Event-ID"))
                .map(id -> parse.apply("Last-Event-ID", id))
                .orElseGet(() -> parse.apply("cursor", call.query("cursor").orElse("0")));
        reads.awaitOwnFloor(call::timeLeft);
        call.context().contentType("text/event-stream").header("X-Accel-Buffering", "no");
        try {
            OutputStream out = call.context().res().getOutputStream();
            write(out, "retry: " + PAUSE.toMillis());
            while (call.isStillAdmitted()) {
                cursor = relay(out, cursor, pageAt);
            }
        } catch (IOException _) {
            // The reader has gone, which is how most streams end.
            call.cutOff();
        }
    }

    /** Always writes something, since only a write finds out that the reader has gone. Returns the next cursor. */
    private <C> C relay(OutputStream out, C cursor, Function<C, Page<C>> pageAt)
            throws IOException, InterruptedException {
        try {
            Page<C> page = pageAt.apply(cursor);
            if (page.entries == 0) {
                // An id without data makes no event, but moves the place at which a reader resumes.
                write(out, ": nothing new" + (page.nextCursor.equals(cursor) ? "" : "\nid: " + page.nextCursor));
                return page.nextCursor;
            }
            if (!call.share().tryHold(2 * MemoryCosts.ENTRY_BYTES * page.entries)) {
                write(out, ": this caller has its share of the memory");
                Thread.sleep(PAUSE);
                return cursor;
            }
            reads.shown(page.seal.height());
            write(out, "event: entries\nid: " + page.nextCursor + "\ndata: " + page.json.get());
            return page.nextCursor;
        } catch (CompletionException _) {
            write(out, ": the ledger has not answered");
            Thread.sleep(PAUSE);
            return cursor;
        } finally {
            call.share().hold(0);
        }
    }

    private static void write(OutputStream out, String event) throws IOException {
        out.write((event + "\n\n").getBytes(StandardCharsets.UTF_8));
        out.flush();
    }
}
