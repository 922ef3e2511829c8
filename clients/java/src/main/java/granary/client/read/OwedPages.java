package granary.client.read;

import granary.client.peer.LedgerClock;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The flow control of pages at one indexer. A request counts until its reply comes, also when its query is over, since
 * the reply will still take room on the client's link. An indexer that is late with any request is asked for nothing
 * more. So a slow link carries one long page from each, and a Byzantine indexer takes no room but its own.
 *
 * <p>No timeout can tell a page that is still under way from a request that was lost or dropped. A probe does: an
 * indexer answers in order, so once it has answered a later request, the earlier ones will bring nothing.
 */
final class OwedPages {
    /**
     * An indexer that is this late with a request is asked for nothing more. It is also the least wait before the next
     * is asked.
     */
    static final long LATE_MILLIS = 600;

    /**
     * The queries for entries that may be open, and the requests that one indexer may owe. This is half of the requests
     * that an executor will hold for a member.
     */
    static final int MAX_REQUESTS = 128;

    /** The most long pages that one indexer may owe. It may owe only one unless its last took 300 ms or less. */
    private static final int MAX_LONG_PAGES = 8;
    /** How often a late indexer is asked for an empty page, whose answer shows that the earlier requests were lost. */
    private static final long PROBE_MILLIS = 2000;
    /** For how long the time of an indexer's last long page is remembered. */
    private static final long FORGET_MILLIS = 30_000;

    private record Request(boolean isShort, long floorHeight, long askedMillis, long lateMillis) {}

    private record Probe(ClientMessage.FeedRequest request, long firstSentMillis) {}

    private final Clock clock;
    private final Map<Long, Request> requests = new HashMap<>();
    private int longPages;
    private long lateMillis = Long.MAX_VALUE;
    private @Nullable Probe probe;
    private long probedMillis = LedgerClock.NEVER;
    private long pageMillis;
    private long timedMillis = LedgerClock.NEVER;

    OwedPages(Clock clock) {
        this.clock = clock;
    }

    boolean owes(long request) {
        return requests.containsKey(request);
    }

    /** The window holds as many long pages as would come in time at the pace of the last, and at least one. */
    boolean hasRoom(boolean isShort) {
        int window = pageMillis()
                .map(millis -> Math.clamp(LATE_MILLIS / Math.max(1, millis), 1, MAX_LONG_PAGES))
                .orElse(1);
        return clock.steadyMillis() < lateMillis && requests.size() < MAX_REQUESTS && (isShort || longPages < window);
    }

    void asked(ClientMessage.PageRequest request, boolean isShort, long waitMillis) {
        long nowMillis = clock.steadyMillis();
        requests.put(
                request.request(),
                new Request(isShort, request.floorHeight(), nowMillis, nowMillis + waitMillis + LATE_MILLIS));
        recount();
    }

    /** Returns how long the reply took, or nothing if it was not owed. */
    Optional<Long> replied(long number) {
        Optional<Long> askedMillis;
        if (probe instanceof Probe(var request, long sentMillis) && request.request() == number) {
            requests.values().removeIf(earlier -> earlier.lateMillis <= sentMillis);
            probe = null;
            askedMillis = Optional.of(sentMillis);
        } else {
            askedMillis = Optional.ofNullable(requests.remove(number)).map(Request::askedMillis);
        }
        recount();
        return askedMillis.map(millis -> clock.steadyMillis() - millis);
    }

    /** Returns a probe to send, if one is due. It asks for an empty page, under no lower floor than any request. */
    Optional<ClientMessage.FeedRequest> probe(LongSupplier newNumber) {
        long nowMillis = clock.steadyMillis();
        if (nowMillis - PROBE_MILLIS < Math.max(lateMillis, probedMillis)) {
            return Optional.empty();
        }
        if (probe == null) {
            long floorHeight = requests.values().stream()
                    .mapToLong(Request::floorHeight)
                    .max()
                    .orElse(0);
            probe = new Probe(
                    new ClientMessage.FeedRequest(newNumber.getAsLong(), 0, Long.MAX_VALUE, floorHeight, 0), nowMillis);
        }
        probedMillis = nowMillis;
        return Optional.of(probe.request);
    }

    /** Notes the time of a long page that was true, and the first to answer its query. */
    void timed(long tookMillis) {
        pageMillis = tookMillis;
        timedMillis = clock.steadyMillis();
    }

    /** Returns how long the latest such page took, if there was one of late. */
    Optional<Long> pageMillis() {
        return timedMillis > clock.steadyMillis() - FORGET_MILLIS ? Optional.of(pageMillis) : Optional.empty();
    }

    private void recount() {
        longPages = 0;
        lateMillis = Long.MAX_VALUE;
        for (Request request : requests.values()) {
            longPages += request.isShort ? 0 : 1;
            lateMillis = Math.min(lateMillis, request.lateMillis);
        }
    }
}
