package granary.client.read;

import granary.client.peer.DecodedSize;
import granary.client.peer.Floor;
import granary.client.peer.ResponseVerifier;
import granary.protocol.genesis.NodeId;
import granary.protocol.list.AttestedKeys;
import granary.protocol.list.ListPage;
import granary.protocol.list.ListQuery;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Host;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Seal;
import granary.protocol.statement.AssetFeedPage;
import granary.protocol.statement.EntryPlace;
import granary.protocol.statement.EntrySpan;
import granary.protocol.transaction.AssetId;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Reads pages of lists and of assets' feeds. Each has two parts: keys that a quorum of executors attests, and a Merkle
 * proof from any one of them.
 */
public final class ListReader {
    /** A page with no more records than this is not long. */
    private static final int SHORT_PAGE_RECORDS = 64;

    private final Verifier verifier;
    private final Host host;
    private final ResponseVerifier responseVerifier;
    private final Floor floor;
    private final AttestedKeysReader attested;
    private final IndexerClient executors;
    private final IndexerClient indexers;

    public ListReader(
            Verifier verifier,
            Host host,
            ResponseVerifier responseVerifier,
            Floor floor,
            AttestedKeysReader attested,
            IndexerClient executors,
            IndexerClient indexers) {
        this.verifier = verifier;
        this.host = host;
        this.responseVerifier = responseVerifier;
        this.floor = floor;
        this.attested = attested;
        this.executors = executors;
        this.indexers = indexers;
    }

    /** Reads the page that begins with this query, at or above the client's floor. */
    public void page(ListQuery first, long timeoutMillis, Consumer<Optional<ListPage>> answer) {
        search(first.withFloor(floor.height()), new ArrayList<>(), host.clock().steadyMillis() + timeoutMillis, answer);
    }

    /** Reads one page. The long poll takes at most half the timeout, which leaves time to fail over. */
    public void assetFeed(
            AssetId asset,
            EntryPlace cursor,
            long waitMillis,
            long timeoutMillis,
            Consumer<Optional<AssetFeedPage>> answer) {
        long wait = Math.clamp(waitMillis, 0, Math.min(timeoutMillis / 2, ClientMessage.FeedRequest.MAX_WAIT_MILLIS));
        long deadlineMillis = host.clock().steadyMillis() + timeoutMillis;
        indexers.ask(new SpanQuery(cursor, host.clock().steadyMillis() + wait), timeoutMillis, then(answer, span -> {
            floor.raise(span.seal().height());
            attested.ask(
                    AssetFeedPage.holdersQuery(asset, span),
                    millisUntil(deadlineMillis),
                    holders -> answer.accept(holders.map(found -> new AssetFeedPage(span, found))));
        }));
    }

    private void search(
            ListQuery query, List<AttestedKeys> stretches, long deadlineMillis, Consumer<Optional<ListPage>> answer) {
        attested.ask(query, millisUntil(deadlineMillis), then(answer, stretch -> {
            stretches.add(stretch);
            int room = query.limit() - stretch.answer().keys().size();
            Optional<RecordKey> next = stretch.answer().next();
            if (next.isPresent() && room > 0 && stretches.size() < ListPage.MAX_STRETCHES) {
                search(
                        new ListQuery(query.selection(), next.get(), room, query.floorHeight()),
                        stretches,
                        deadlineMillis,
                        answer);
                return;
            }
            executors.ask(new LeavesQuery(stretches), millisUntil(deadlineMillis), page -> {
                page.ifPresent(proven -> floor.raise(proven.seal().height()));
                answer.accept(page);
            });
        }));
    }

    private static <S, T> Consumer<Optional<S>> then(Consumer<Optional<T>> answer, Consumer<S> next) {
        return found -> found.ifPresentOrElse(next, () -> answer.accept(Optional.empty()));
    }

    private long millisUntil(long steadyMillis) {
        return Math.max(0, steadyMillis - host.clock().steadyMillis());
    }

    /** Whether a reply under this seal is worth checking. One below the floor is a lie, and gets its verdict here. */
    private <T> boolean isFresh(Seal seal, long floorHeight, Consumer<Verdict<T>> verdict) {
        if (seal.height() < floorHeight) {
            verdict.accept(new Rejected<>(Fault.STALE_READ));
            return false;
        }
        if (seal.timeMillis() < host.clock().wallMillis() - VerifiedReader.MAX_SEAL_AGE_MILLIS) {
            host.monitor().count("client.reads_too_old", 1);
            return false;
        }
        return true;
    }

    private final class LeavesQuery implements PageQuery<ListPage> {
        private final List<AttestedKeys> stretches;
        private final List<RecordKey> keys;
        private final long floorHeight = floor.height();

        LeavesQuery(List<AttestedKeys> stretches) {
            this.stretches = List.copyOf(stretches);
            keys = ListPage.keysIn(stretches);
        }

        @Override
        public ClientMessage.PageRequest request(long number) {
            return new ClientMessage.LeavesRequest(number, keys, floorHeight);
        }

        @Override
        public boolean isShort() {
            return keys.size() <= SHORT_PAGE_RECORDS;
        }

        @Override
        public void check(
                NodeId executor,
                ClientMessage.IndexReply reply,
                BooleanSupplier wanted,
                Consumer<Verdict<ListPage>> verdict) {
            if (!(reply instanceof ClientMessage.Leaves(var _, Seal seal, ProvenLeaves leaves))) {
                verdict.accept(new Rejected<>(Fault.BAD_PROOF));
            } else if (isFresh(seal, floorHeight, verdict)) {
                responseVerifier.underSeal(
                        executor,
                        seal,
                        DecodedSize.of(leaves),
                        wanted,
                        verified -> verifier.lists().records(verified, stretches, leaves),
                        (_, checked) -> verdict.accept(checked));
            }
        }
    }

    private final class SpanQuery implements PageQuery<EntrySpan> {
        private final EntryPlace from;
        private final long waitUntilMillis;
        private final long floorHeight = floor.height();

        SpanQuery(EntryPlace from, long waitUntilMillis) {
            this.from = from;
            this.waitUntilMillis = waitUntilMillis;
        }

        @Override
        public ClientMessage.PageRequest request(long number) {
            return new ClientMessage.SpanRequest(number, from, floorHeight, waitMillis());
        }

        @Override
        public int waitMillis() {
            return (int) millisUntil(waitUntilMillis);
        }

        /** A reader that waits for a block above its floor is taken to be up to date. */
        @Override
        public boolean isShort() {
            return from.height() > floorHeight && waitMillis() > 0;
        }

        @Override
        public void check(
                NodeId indexer,
                ClientMessage.IndexReply reply,
                BooleanSupplier wanted,
                Consumer<Verdict<EntrySpan>> verdict) {
            if (!(reply instanceof ClientMessage.Span(var _, EntrySpan span))
                    || !span.from().equals(from)) {
                verdict.accept(new Rejected<>(Fault.FALSE_ENTRIES));
            } else if (isFresh(span.seal(), floorHeight, verdict)) {
                responseVerifier.underSeal(
                        indexer,
                        span.seal(),
                        DecodedSize.of(span),
                        wanted,
                        verified -> verifier.lists().span(verified, span),
                        (_, checked) -> verdict.accept(checked));
            }
        }
    }
}
