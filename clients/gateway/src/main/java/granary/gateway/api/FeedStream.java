package granary.gateway.api;

import granary.client.FeedPosition;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Json;
import granary.gateway.http.MemoryCosts;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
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
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /**
     * A verified page of any feed, whose JSON is made only once there is memory for it.
     *
     * @param pass moves the reader's position past the page
     */
    record Page(Object cursor, Object nextCursor, int entries, Supplier<ObjectNode> json, Runnable pass) {}

    /** @param parse is given the name of the header or parameter, and the cursor's text */
    static <C> C cursorOf(ApiCall call, BiFunction<String, String, C> parse) {
        return Optional.ofNullable(call.context().header("Last-Event-ID"))
                .map(id -> parse.apply("Last-Event-ID", id))
                .orElseGet(() -> parse.apply("cursor", call.query("cursor").orElse("0")));
    }

    /** @param pages reads the page at the reader's position */
    void run(Supplier<Page> pages) throws InterruptedException {
        reads.awaitOwnFloor(call::timeLeft);
        call.context().contentType("text/event-stream").header("X-Accel-Buffering", "no");
        try {
            OutputStream out = call.context().res().getOutputStream();
            write(out, "retry: " + PAUSE.toMillis());
            try {
                while (call.isStillAdmitted()) {
                    relay(out, pages);
                }
            } catch (FeedPosition.GivenUpException e) {
                // This id is no cursor, so a reader that reconnects by itself is refused.
                write(
                        out,
                        "event: given-up\nid: given-up\ndata: " + Json.object().put("detail", e.getMessage()));
            }
        } catch (IOException _) {
            // The reader has gone, which is how most streams end.
            call.cutOff();
        }
    }

    /** Always writes something, since only a write finds out that the reader has gone. */
    private void relay(OutputStream out, Supplier<Page> pages) throws IOException, InterruptedException {
        var keepAlive = new KeepAlive(LONGEST_SILENCE, () -> write(out, ": waiting for the ledger"));
        try {
            Page page = keepAlive.during(pages::get);
            if (page.entries == 0) {
                // An id without data makes no event, but moves the place at which a reader resumes.
                write(out, ": nothing new" + (page.nextCursor.equals(page.cursor) ? "" : "\nid: " + page.nextCursor));
            } else if (call.share().tryHold(2 * MemoryCosts.ENTRY_BYTES * page.entries)) {
                ObjectNode json = keepAlive.during(page.json::get);
                write(out, "event: entries\nid: " + page.nextCursor + "\ndata: " + json);
            } else {
                write(out, ": this caller has its share of the memory");
                Thread.sleep(PAUSE);
                return;
            }
            page.pass.run();
        } catch (CompletionException _) {
            write(out, ": the ledger has not answered");
            Thread.sleep(PAUSE);
        } finally {
            call.share().hold(0);
        }
    }

    private static void write(OutputStream out, String event) throws IOException {
        out.write((event + "\n\n").getBytes(StandardCharsets.UTF_8));
        out.flush();
    }
}
