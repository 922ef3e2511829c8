package granary.execution.serve;

import static granary.execution.archive.StoredBlocks.RESULTS_PER_PAGE;

import granary.execution.archive.Archive;
import granary.execution.archive.StoredBlocks;
import granary.execution.ledger.history.PackedResults;
import granary.execution.limit.MemoryQuota;
import granary.protocol.genesis.ClientId;
import granary.protocol.message.ClientMessage.Refusals;
import granary.protocol.message.ClientMessage.RefusalsRequest;
import granary.protocol.port.Host;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.state.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Lists the refusals among the archive's results, for a payer whose journal may have forgotten its own. A request that
 * cannot be answered in full just now is dropped, and its client repeats it. A client cannot tell that from a
 * page that is still on its way, so a repeat of a request that was taken is dropped too, and costs its link nothing.
 */
final class RefusalServer {
    /**
     * The requests for refusals that one member may have open, and how many of a connection's latest are not answered
     * twice.
     */
    private static final int PAGES_OUT_PER_MEMBER = 4;

    private final Host host;
    private final Archive archive;
    private final ReadView readView;
    private final MemoryQuota pagesOut;

    /** Each connection's latest requests that have been answered, or will be. */
    private final Map<ClientId, Deque<RefusalsRequest>> taken = new HashMap<>();

    RefusalServer(Host host, Archive archive, ReadView readView) {
        this.host = host;
        this.archive = archive;
        this.readView = readView;
        pagesOut = new MemoryQuota(PAGES_OUT_PER_MEMBER, PAGES_OUT_PER_MEMBER, 0);
    }

    void ask(ClientId client, RefusalsRequest request) {
        RefusalQuery query = request.query();
        long last = query.height() + Math.min(query.lastHeight() - query.height(), RefusalPage.MAX_BLOCKS - 1);
        Deque<RefusalsRequest> latest = taken.computeIfAbsent(client, _ -> new ArrayDeque<>());
        if (!latest.contains(request)
                && holds(query.height(), last)
                && host.network().hasRoom(client)
                && pagesOut.admits(client.member(), 1)) {
            if (latest.size() == PAGES_OUT_PER_MEMBER) {
                latest.removeFirst();
            }
            latest.addLast(request);
            pagesOut.charge(client.member(), 1);
            archive.queryFor(
                    client,
                    reader -> Optional.of(scan(reader.blocks(), query, last)),
                    Optional.<RefusalPage>empty(),
                    page -> {
                        pagesOut.charge(client.member(), -1);
                        if (page.isPresent() && host.network().hasRoom(client)) {
                            host.network().send(client, new Refusals(request.request(), page.get()));
                        } else {
                            latest.remove(request);
                        }
                    });
        }
    }

    void disconnected(ClientId client) {
        taken.remove(client);
    }

    private boolean holds(long first, long last) {
        return readView.isOpen()
                && last <= readView.ledger().head().height()
                && !archive.gaps().touches(first, last);
    }

    private static RefusalPage scan(StoredBlocks blocks, RefusalQuery query, long last) {
        var refusals = new ArrayList<Result>();
        int scanned = 0;
        for (BlockRecord block : blocks.records(query.height(), last)) {
            int position = block.height() == query.height() ? query.position() : 0;
            while (position < block.results()) {
                PackedResults stored = blocks.resultPage(block.height(), position / RESULTS_PER_PAGE);
                do {
                    if (scanned++ == RefusalPage.MAX_RESULTS || refusals.size() == RefusalPage.MAX_REFUSALS) {
                        return new RefusalPage(refusals, block.height(), position);
                    }
                    Result result = stored.get(position++ % RESULTS_PER_PAGE);
                    if (RefusalPage.lists(result)) {
                        refusals.add(result);
                    }
                } while (position < block.results() && position % RESULTS_PER_PAGE != 0);
            }
        }
        return new RefusalPage(refusals, last + 1, 0);
    }
}
