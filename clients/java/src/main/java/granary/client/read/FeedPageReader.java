package granary.client.read;

import granary.client.peer.DecodedSize;
import granary.client.peer.Floor;
import granary.client.peer.ResponseVerifier;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.statement.FeedPage;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verifier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Fetches and verifies pages of a member's feed, under the same rules of freshness as any other read. */
public final class FeedPageReader {
    /** A page that is expected to have no more entries than this is not long. */
    private static final int SHORT_PAGE_ENTRIES = 64;
    /** The cursor of the empty page that renews a total. */
    private static final long BEYOND_THE_END = Long.MAX_VALUE;

    /**
     * An older total of a feed does not make a page short, unless its reader waits for news. If such a page finds no
     * room, the total is renewed. A feed may have grown by many pages since a total that is older than this.
     */
    private static final long RECENT_MILLIS = 2000;

    private record Total(long entries, long seenMillis) {}

    private final Verifier verifier;
    private final Host host;
    private final ResponseVerifier responseVerifier;
    private final Floor floor;
    private final IndexerClient indexers;

    /** The most entries that each member is known to have had, which tells how long a page will be. */
    private final Map<Integer, Total> totals = new HashMap<>();

    /** The members whose totals are being renewed. */
    private final Set<Integer> renewing = new HashSet<>();

    public FeedPageReader(
            Verifier verifier, Host host, ResponseVerifier responseVerifier, Floor floor, IndexerClient indexers) {
        this.verifier = verifier;
        this.host = host;
        this.responseVerifier = responseVerifier;
        this.floor = floor;
        this.indexers = indexers;
    }

    /** Fetches one page. The long poll takes at most half the timeout, which leaves time to fail over. */
    public void page(
            int member, long cursor, long waitMillis, long timeoutMillis, Consumer<Optional<FeedPage>> answer) {
        long wait = Math.clamp(waitMillis, 0, Math.min(timeoutMillis / 2, ClientMessage.FeedRequest.MAX_WAIT_MILLIS));
        var next = new Next(member, cursor, host.clock().steadyMillis() + wait);
        indexers.ask(next, timeoutMillis, page -> {
            page.ifPresent(proven -> {
                floor.raise(proven.seal().height());
                observe(proven.book());
            });
            answer.accept(page);
        });
        if (next.waitsOnAnOldTotal()) {
            renewTotal(member, timeoutMillis);
        }
    }

    /** Takes note of a verified record, if it is the book of a member. */
    public void observe(RecordProof proof) {
        if (proof.key() instanceof RecordKey.OfBook(int member)
                && member < verifier.epoch().members().size()) {
            var seen = new Total(FeedPage.totalIn(proof), host.clock().steadyMillis());
            totals.merge(member, seen, (older, newer) -> newer.entries >= older.entries ? newer : older);
        }
    }

    /** The page beyond a feed's end is surely short, so it needs no place in a window, and it proves the total. */
    private void renewTotal(int member, long timeoutMillis) {
        if (renewing.add(member)) {
            indexers.ask(new Next(member, BEYOND_THE_END, host.clock().steadyMillis()), timeoutMillis, page -> {
                renewing.remove(member);
                page.ifPresent(proven -> observe(proven.book()));
                indexers.dispatch();
            });
        }
    }

    private final class Next implements PageQuery<FeedPage> {
        private final int member;
        private final long cursor;
        private final long waitUntilMillis;
        private final long floorHeight = floor.height();
        private boolean isSent;

        Next(int member, long cursor, long waitUntilMillis) {
            this.member = member;
            this.cursor = cursor;
            this.waitUntilMillis = waitUntilMillis;
        }

        @Override
        public ClientMessage.IndexRequest request(long number) {
            isSent = true;
            return new ClientMessage.FeedRequest(number, member, cursor, floorHeight, waitMillis());
        }

        @Override
        public int waitMillis() {
            return (int) Math.max(0, waitUntilMillis - host.clock().steadyMillis());
        }

        /** A reader that waits for news is taken to be up to date, unless its member's total says otherwise. */
        @Override
        public boolean isShort() {
            if (cursor == BEYOND_THE_END) {
                return true;
            }
            Total total = totals.get(member);
            if (total == null) {
                return waitMillis() > 0;
            }
            boolean isRecent = host.clock().steadyMillis() - total.seenMillis <= RECENT_MILLIS;
            return (isRecent || waitMillis() > 0) && isShortBy(total);
        }

        /** Whether the page found no room, and counts as long only because its member's total is old. */
        boolean waitsOnAnOldTotal() {
            Total total = totals.get(member);
            return !isSent && total != null && isShortBy(total) && !isShort();
        }

        private boolean isShortBy(Total total) {
            return FeedPage.length(cursor, total.entries) <= SHORT_PAGE_ENTRIES;
        }

        @Override
        public void check(
                NodeId indexer,
                ClientMessage.IndexReply reply,
                BooleanSupplier wanted,
                Consumer<Verdict<FeedPage>> verdict) {
            if (!(reply instanceof ClientMessage.Feed(var _, FeedPage page))
                    || page.member() != member
                    || page.cursor() != cursor) {
                verdict.accept(new Rejected<>(Fault.FALSE_ENTRIES));
            } else if (page.seal().height() < floorHeight) {
                verdict.accept(new Rejected<>(Fault.STALE_READ));
            } else if (page.seal().timeMillis() < host.clock().wallMillis() - VerifiedReader.MAX_SEAL_AGE_MILLIS) {
                host.monitor().count("client.reads_too_old", 1);
            } else {
                responseVerifier.underSeal(
                        indexer,
                        page.seal(),
                        DecodedSize.of(page),
                        wanted,
                        seal -> verifier.statements().feed(seal, page),
                        (_, checked) -> verdict.accept(checked));
            }
        }
    }
}
