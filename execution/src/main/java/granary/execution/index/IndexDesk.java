package granary.execution.index;

import granary.execution.ledger.Ledger;
import granary.execution.ledger.RanBlock;
import granary.execution.ledger.RecentRegisters;
import granary.execution.ledger.Register;
import granary.execution.ledger.SealedHead;
import granary.execution.limit.Allowance;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Genesis;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.ChainRequest;
import granary.protocol.message.ClientMessage.FeedRequest;
import granary.protocol.port.Host;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.statement.BlockEntries;
import granary.protocol.statement.ChainPage;
import granary.protocol.statement.FeedPage;
import granary.protocol.verify.Fault;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests for feeds and statements on one ledger, under the latest seal whose blocks are indexed. Members take
 * turns, each has one search out at a time, and each may have only so many entries read for it in a tick.
 */
public final class IndexDesk {
    private static final int REQUESTS_PER_MEMBER = 256;
    private static final int ENTRIES_PER_MEMBER_PER_TICK = 32 * FeedPage.FULL;
    private static final int MAX_SEARCHES = 2;

    /** What a request costs of the allowance, however small its answer. */
    private static final int LEAST_ENTRIES_CHARGED = 32;

    /** A seal that is further behind the ledger than this is passed over. */
    private static final int MAX_UNSEALED_BLOCKS = 32;

    /** By then the reader has asked somebody else. */
    private static final long PATIENCE_MILLIS = 10_000;

    private record Pending(ClientId client, ClientMessage.IndexRequest request, long arrivedMillis) {}

    /** It remembers the counts, since every waiting request is looked at again and again. */
    private record View(SealedHead sealed, Register register, Map<Integer, Long> counts) {
        long entriesOf(int member) {
            return counts.computeIfAbsent(
                    member,
                    _ -> register.get(new RecordKey.OfBook(member)) instanceof MemberBook book ? book.entries() : 0L);
        }

        RecordProof bookOf(int member) {
            var key = new RecordKey.OfBook(member);
            return new RecordProof(key, register.prove(key), sealed.seal());
        }
    }

    private final Host host;
    private final EntryIndex index;
    private final Allowance allowance;
    private final RecentRegisters registers;

    /** By member, and whoever was served last is last. */
    private final SequencedMap<Integer, List<Pending>> waiting = new LinkedHashMap<>();

    private final BitSet searching = new BitSet();
    private @Nullable View view;
    private boolean open;

    public IndexDesk(Genesis genesis, Host host, EntryIndex index, Ledger ledger) {
        this.host = host;
        this.index = index;
        allowance = new Allowance(genesis.members().size(), ENTRIES_PER_MEMBER_PER_TICK);
        registers = new RecentRegisters(MAX_UNSEALED_BLOCKS + 1, ledger.head().height(), ledger.register());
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
        if (own.size() >= REQUESTS_PER_MEMBER) {
            host.monitor().blame(client, Fault.OVER_QUOTA);
            return;
        }
        own.add(new Pending(client, request, host.clock().steadyMillis()));
        serve(client.member());
    }

    /** The bytes are what the block replaced of the register. */
    public void ran(RanBlock block, long replacedBytes) {
        registers.ran(block.height(), block.register(), replacedBytes);
    }

    public void sealed(SealedHead sealed) {
        Register register = registers.at(sealed.height());
        if (register != null && index.isKept()) {
            index.afterQueued(() -> {
                view = new View(sealed, register, new HashMap<>());
                serveAll();
            });
        }
    }

    public void tick() {
        allowance.refill();
        long staleMillis = host.clock().steadyMillis() - PATIENCE_MILLIS;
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
        for (Iterator<Pending> each = own.iterator(); each.hasNext() && canSearch(member); ) {
            Pending pending = each.next();
            if (isDue(pending, under) && allowance.spend(member, cost(pending.request, under))) {
                each.remove();
                waiting.putLast(member, own);
                answer(pending, under);
            }
        }
    }

    private boolean canSearch(int member) {
        return !searching.get(member) && searching.cardinality() < MAX_SEARCHES;
    }

    private boolean isDue(Pending pending, View under) {
        boolean waitsForNews = pending.request instanceof FeedRequest feed
                && host.clock().steadyMillis() - pending.arrivedMillis < feed.waitMillis()
                && length(feed, under) == 0;
        return under.sealed.height() >= pending.request.floorHeight()
                && !waitsForNews
                && host.network().hasRoom(pending.client);
    }

    private static int length(FeedRequest feed, View under) {
        return FeedPage.length(feed.cursor(), under.entriesOf(feed.member()));
    }

    private static int cost(ClientMessage.IndexRequest request, View under) {
        return request instanceof FeedRequest feed
                ? Math.max(LEAST_ENTRIES_CHARGED, length(feed, under))
                : ChainPage.FULL;
    }

    private void answer(Pending pending, View under) {
        switch (pending.request) {
            case FeedRequest feed -> {
                RecordProof book = under.bookOf(feed.member());
                Function<List<BlockEntries>, ClientMessage> page = blocks -> new ClientMessage.Feed(
                        feed.request(), new FeedPage(feed.member(), feed.cursor(), blocks, book));
                int length = length(feed, under);
                if (length == 0) {
                    host.network().send(pending.client, page.apply(List.of()));
                } else {
                    search(
                            pending,
                            under,
                            search -> search.feed(feed.member(), feed.cursor(), length)
                                    .map(page));
                }
            }
            case ChainRequest chain ->
                search(
                        pending,
                        under,
                        search -> search.chain(chain.query())
                                .map(page -> new ClientMessage.Chain(chain.request(), page)));
        }
    }

    private void search(Pending pending, View under, Function<Search, Optional<ClientMessage>> question) {
        int member = pending.client.member();
        searching.set(member);
        index.search(under.sealed, question, found -> {
            searching.clear(member);
            host.monitor().count(found.isPresent() ? "index.pages_served" : "index.pages_lacking", 1);
            if (open) {
                host.network()
                        .send(pending.client, found.orElse(new ClientMessage.NotIndexed(pending.request.request())));
            }
            serveAll();
        });
    }
}
