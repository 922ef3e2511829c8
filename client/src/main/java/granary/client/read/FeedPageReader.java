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
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Fetches and verifies pages of a member's feed, under the same rules of freshness as any other read. */
public final class FeedPageReader {
    private static final int SHORT_PAGE_ENTRIES = 64;

    /** A feed may have grown by many pages since a total that is older than this. */
    private static final long RECENT_MILLIS = 2000;

    private record Total(long entries, long seenMillis) {}

    private final Verifier verifier;
    private final Host host;
    private final ResponseVerifier responseVerifier;
    private final Floor floor;
    private final IndexerClient indexers;

    /** The most entries that each member is known to have had, which tells how long a page will be. */
    private final Map<Integer, Total> totals = new HashMap<>();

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
        indexers.ask(new Next(member, cursor, host.clock().steadyMillis() + wait), timeoutMillis, page -> {
            page.ifPresent(proven -> {
                floor.raise(proven.seal().height());
                observe(proven.book());
            });
            answer.accept(page);
        });
    }

    /** Takes note of a verified record, if it is the book of a member. */
    public void observe(RecordProof proof) {
        if (proof.key() instanceof RecordKey.OfBook(int member)
                && member < verifier.genesis().members().size()) {
            var seen = new Total(FeedPage.totalIn(proof), host.clock().steadyMillis());
            totals.merge(member, seen, (older, newer) -> newer.entries >= older.entries ? newer : older);
        }
    }

    private final class Next implements PageQuery<FeedPage> {
        private final int member;
        private final long cursor;
        private final long waitUntilMillis;
        private final long floorHeight = floor.height();

        Next(int member, long cursor, long waitUntilMillis) {
            this.member = member;
            this.cursor = cursor;
            this.waitUntilMillis = waitUntilMillis;
        }

        @Override
        public ClientMessage.IndexRequest request(long number) {
            return new ClientMessage.FeedRequest(number, member, cursor, floorHeight, waitMillis());
        }

        @Override
        public int waitMillis() {
            return (int) Math.max(0, waitUntilMillis - host.clock().steadyMillis());
        }

        /** A reader that waits for news is taken to be up to date, unless its member's total says otherwise. */
        @Override
        public boolean isShort() {
            Total total = totals.get(member);
            if (total == null) {
                return waitMillis() > 0;
            }
            boolean isRecent = host.clock().steadyMillis() - total.seenMillis <= RECENT_MILLIS;
            return (isRecent || waitMillis() > 0) && FeedPage.length(cursor, total.entries) <= SHORT_PAGE_ENTRIES;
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
