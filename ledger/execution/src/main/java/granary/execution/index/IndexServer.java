package granary.execution.index;

import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.SealedHead;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.ChainRequest;
import granary.protocol.message.ClientMessage.FeedRequest;
import granary.protocol.port.Host;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Entry;
import granary.protocol.statement.BlockEntries;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.FeedPage;
import granary.protocol.verify.Fault;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests for feeds and statements on one ledger, under the latest seal whose blocks are indexed. Each member
 * has one search running at a time, and pays for what it reads.
 */
public final class IndexServer {
    /** The requests for feeds and statements that one member may have waiting. */
    private static final int REQUESTS_PER_MEMBER = 256;

    /** Proving an entry and sending it costs about as much as reading this many bytes. */
    private static final int PROVEN_ENTRY_BYTES = 1024;

    /** A seal that is further behind the ledger than this is passed over. */
    private static final int MAX_UNSEALED_BLOCKS = 32;

    /** A request is dropped after this long, because the reader has asked another node by then. */
    private static final long TIMEOUT_MILLIS = 10_000;

    private record Pending(ClientId client, ClientMessage.IndexRequest request, long arrivedMillis) {
        boolean isFor(ClientId asker, ClientMessage.IndexRequest repeated) {
            return client.equals(asker) && request.request() == repeated.request();
        }
    }

    private record View(SealedHead sealed, BookProofs books) {
        long entriesOf(int member) {
            return books.entriesOf(member);
        }

        RecordProof bookOf(int member) {
            return books.of(member, sealed.seal());
        }
    }

    private final Host host;
    private final EntryIndex index;
    private final Supplier<BookProofs> presentBooks;
    private final NavigableMap<Long, BookProofs> recentBooks = new TreeMap<>();

    /** The requests of each member, in the order that they came. */
    private final Map<Integer, List<Pending>> waiting = new LinkedHashMap<>();

    private final BitSet searching = new BitSet();
    private @Nullable View view;
    private boolean open;

    public IndexServer(Epoch epoch, Host host, EntryIndex index, Ledger ledger) {
        this.host = host;
        this.index = index;
        presentBooks = () -> BookProofs.of(ledger.register(), epoch.members().size());
        recentBooks.put(ledger.head().height(), presentBooks.get());
    }

    public void setOpen(boolean open) {
        this.open = open;
    }

    public void ask(ClientId client, ClientMessage.IndexRequest request) {
        if (!index.isKept()) {
            host.network().send(client, new ClientMessage.NotIndexed(request.request()));
            return;
        }
        List<Pending> own = waiting.computeIfAbsent(client.member(), _ -> new ArrayList<>());
        if (own.stream().anyMatch(pending -> pending.isFor(client, request))) {
            return;
        }
        if (own.size() >= REQUESTS_PER_MEMBER) {
            refuse(client, request, own);
            return;
        }
        own.add(new Pending(client, request, host.clock().steadyMillis()));
        serve(client.member());
    }

    /**
     * A member's honest processes do not know of each other, so together they may fill its quota. They are told to ask
     * elsewhere. Only a connection that fills it alone has misbehaved.
     */
    private void refuse(ClientId client, ClientMessage.IndexRequest request, List<Pending> own) {
        host.monitor().count("requests_refused", 1);
        if (own.stream().allMatch(pending -> pending.client.equals(client))) {
            host.monitor().blame(client, Fault.OVER_QUOTA);
        } else if (host.network().hasRoom(client)) {
            host.network().send(client, new ClientMessage.NotIndexed(request.request()));
        }
    }

    public void ran(ExecutedBlock block) {
        if (index.isKept()) {
            recentBooks.put(block.height(), presentBooks.get());
            recentBooks.headMap(block.height() - MAX_UNSEALED_BLOCKS).clear();
        }
    }

    public void sealed(SealedHead sealed) {
        BookProofs books = recentBooks.get(sealed.height());
        if (books != null && index.isKept()) {
            index.afterQueued(() -> {
                view = new View(sealed, books);
                serveAll();
            });
        }
    }

    public void tick() {
        long staleMillis = host.clock().steadyMillis() - TIMEOUT_MILLIS;
        waiting.values()
                .forEach(own -> own.removeIf(pending ->
                        pending.arrivedMillis < staleMillis || !host.network().isConnected(pending.client)));
        waiting.values().removeIf(List::isEmpty);
        serveAll();
    }

    private void serveAll() {
        List.copyOf(waiting.keySet()).forEach(this::serve);
    }

    private void serve(int member) {
        View under = view;
        List<Pending> own = waiting.get(member);
        if (!open || under == null || own == null) {
            return;
        }
        for (Iterator<Pending> each = own.iterator(); each.hasNext() && !searching.get(member); ) {
            Pending pending = each.next();
            if (isDue(pending, under)) {
                each.remove();
                answer(pending, under);
            }
        }
    }

    private boolean isDue(Pending pending, View under) {
        long waitedMillis = host.clock().steadyMillis() - pending.arrivedMillis;
        boolean waitsForNews = switch (pending.request) {
            case FeedRequest feed -> waitedMillis < feed.waitMillis() && length(feed, under) == 0;
            case ClientMessage.SpanRequest span ->
                waitedMillis < span.waitMillis() && span.from().height() > under.sealed.height();
            case ChainRequest _ -> false;
        };
        return under.sealed.height() >= pending.request.floorHeight()
                && !waitsForNews
                && host.network().hasRoom(pending.client);
    }

    private static int length(FeedRequest feed, View under) {
        return FeedPage.length(feed.cursor(), under.entriesOf(feed.member()));
    }

    private void answer(Pending pending, View under) {
        switch (pending.request) {
            case FeedRequest feed -> {
                int length = length(feed, under);
                search(pending, under, (long) length * PROVEN_ENTRY_BYTES, search -> page(feed, length, under, search));
            }
            case ClientMessage.SpanRequest span ->
                search(
                        pending,
                        under,
                        0,
                        search -> search.span(span.from()).map(found -> new ClientMessage.Span(span.request(), found)));
            case ChainRequest chain ->
                search(
                        pending,
                        under,
                        (long) EntryChainPage.FULL * Entry.MAX_BYTES + index.bufferCostBytes(),
                        search -> search.chain(chain.query())
                                .map(page -> new ClientMessage.Chain(chain.request(), page)));
        }
    }

    /** Runs as a task. Even an empty page has a proof, which is too expensive to make on the machine's thread. */
    private static Optional<ClientMessage> page(FeedRequest feed, int length, View under, IndexSearch search) {
        Optional<List<BlockEntries>> found =
                length == 0 ? Optional.of(List.of()) : search.feed(feed.member(), feed.cursor(), length);
        return found.map(blocks -> new ClientMessage.Feed(
                feed.request(), new FeedPage(feed.member(), feed.cursor(), blocks, under.bookOf(feed.member()))));
    }

    private void search(
            Pending pending, View under, long answerBytes, Function<IndexSearch, Optional<ClientMessage>> question) {
        int member = pending.client.member();
        searching.set(member);
        index.search(pending.client, under.sealed, answerBytes, question, found -> {
            searching.clear(member);
            host.monitor().count(found.isPresent() ? "index.pages_served" : "index.pages_lacking", 1);
            if (open) {
                host.network()
                        .send(pending.client, found.orElse(new ClientMessage.NotIndexed(pending.request.request())));
            }
            serve(member);
        });
    }
}
