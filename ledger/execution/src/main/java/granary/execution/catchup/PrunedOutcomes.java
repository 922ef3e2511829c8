package granary.execution.catchup;

import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.history.ResultTree;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.message.ExecutionMessage.ChunkAnswer;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds what became of transactions whose windows this executor has pruned. One honest archiver can prove a result, but an absence needs
 * more signatures than that. So this node reads the whole window from its peers, checks it against its own history, and stores none of it.
 * Searches take turns, one chunk at a time.
 */
public final class PrunedOutcomes {
    /** A search ends if no peer supplies its next chunk within this time. Its client asks again. */
    private static final long CHUNK_DEADLINE_MILLIS = 20_000;

    /** Whoever has asked for a search. */
    public interface Asker {
        boolean isWaiting();

        /** Takes the body's own result, under the search's history. */
        void ran(TransactionKey key, BlockResults proof);

        /** The body's whole window has been read, and has no result for it. Another body may have used its id. */
        void neverRan(TransactionKey key, Optional<BlockResults> rival);

        void ended();
    }

    private record Match(Result result, BlockResults proof) {}

    private final Host host;
    private final Timing timing;
    private final ChunkFetcher fetcher;
    private final Deque<Search> searches = new ArrayDeque<>();

    PrunedOutcomes(NodeIdentity identity, Host host) {
        this.host = host;
        timing = identity.epoch().timing();
        fetcher = new ChunkFetcher(identity, host);
    }

    void enter(NodeIdentity next) {
        fetcher.enter(next);
    }

    void receive(NodeId sender, ChunkAnswer chunk) {
        fetcher.receive(sender, chunk);
    }

    /** The caller bounds the keys, and how many searches it has open. The history must be this node's own. */
    public void search(List<TransactionKey> keys, HistoryFrontier history, Asker asker) {
        host.monitor().count("history.searches", 1);
        searches.add(new Search(keys, history, asker));
        if (searches.size() == 1) {
            searches.element().step();
        }
    }

    /** Ends the turn of the first search. */
    private void next(boolean goesOn) {
        Search first = searches.element();
        if (!goesOn) {
            first.asker.ended();
        }
        searches.remove();
        if (goesOn) {
            searches.add(first);
        }
        if (!searches.isEmpty()) {
            searches.element().step();
        }
    }

    /** Reads upwards, and passes over whatever lies in none of its keys' windows. */
    private final class Search {
        private final NavigableSet<TransactionKey> open = new TreeSet<>(TransactionKey.BY_CLOSING);
        private final Map<TransactionId, List<TransactionKey>> byId;
        private final Map<TransactionKey, BlockResults> rivals = new HashMap<>();
        private final HistoryFrontier history;
        private final Asker asker;

        /** The blocks whose results have yet to be read. */
        private List<ProvenBlock> page = List.of();

        /** Every result before this time that bears on an open key has been seen. */
        private long readUntilMillis = Long.MIN_VALUE;

        private boolean reachedEnd;

        Search(List<TransactionKey> keys, HistoryFrontier history, Asker asker) {
            open.addAll(keys);
            byId = keys.stream().collect(Collectors.groupingBy(TransactionKey::id));
            this.history = history;
            this.asker = asker;
        }

        void step() {
            concludeClosed();
            while (!open.isEmpty()
                    && !page.isEmpty()
                    && !bearsOnOpenKeys(page.getFirst().record())) {
                pass(1);
            }
            if (open.isEmpty() || !asker.isWaiting() || (page.isEmpty() && reachedEnd)) {
                host.clock().after(0, () -> next(false));
            } else if (page.isEmpty()) {
                var wanted = new ChunkQuery.Period(Math.max(readUntilMillis, opensMillis()), history.size());
                fetch(wanted, answer -> PeriodPages.check(answer, wanted, history), blocks -> {
                    page = blocks.stream()
                            .filter(block -> block.record().timeMillis() >= wanted.fromMillis())
                            .toList();
                    reachedEnd = blocks.getLast().record().height() == history.size();
                });
            } else {
                readResults();
            }
        }

        private long opensMillis() {
            return open.getFirst().id().opensMillis(timing);
        }

        private boolean bearsOnOpenKeys(BlockRecord record) {
            return record.results() > 0
                    && record.timeMillis() >= opensMillis()
                    && record.timeMillis() <= open.getLast().id().closesMillis(timing);
        }

        private void readResults() {
            List<BlockRecord> records = ArchiveBackfill.chunksOf(
                            page.stream().map(ProvenBlock::record).toList())
                    .getFirst();
            List<ProvenBlock> blocks = page.subList(0, records.size());
            var wanted = new ChunkQuery.Results(
                    records.getFirst().height(), records.getLast().height());
            fetch(wanted, answer -> matches(blocks, ArchiveBackfill.checkedResults(answer, records)), found -> {
                found.forEach(this::note);
                pass(blocks.size());
            });
        }

        /** Runs as a task. */
        private List<Match> matches(List<ProvenBlock> blocks, List<PackedResults> results) {
            var found = new ArrayList<Match>();
            for (int at = 0; at < blocks.size(); at++) {
                ProvenBlock block = blocks.get(at);
                var positions = new ArrayList<Integer>();
                results.get(at).forEach((result, place) -> {
                    if (byId.getOrDefault(result.key().id(), List.of()).stream()
                            .anyMatch(key -> bearsOn(key, result))) {
                        positions.add(place.position());
                    }
                });
                if (!positions.isEmpty()) {
                    new ResultTree(results.get(at))
                            .proveEach(positions)
                            .forEach(proven ->
                                    found.add(new Match(proven.result(), new BlockResults(block, List.of(proven)))));
                }
            }
            return found;
        }

        private static boolean bearsOn(TransactionKey key, Result result) {
            return result.key().equals(key)
                    || (result.key().sharesIdWith(key) && result.outcome().usesId());
        }

        private void note(Match match) {
            for (TransactionKey key : byId.getOrDefault(match.result.key().id(), List.of())) {
                if (key.equals(match.result.key()) && open.remove(key)) {
                    asker.ran(key, match.proof);
                } else if (bearsOn(key, match.result)) {
                    rivals.put(key, match.proof);
                }
            }
        }

        private void pass(int blocks) {
            readUntilMillis = page.get(blocks - 1).record().timeMillis() + 1;
            page = page.subList(blocks, page.size());
            concludeClosed();
        }

        private void concludeClosed() {
            while (!open.isEmpty() && open.getFirst().id().closesMillis(timing) < readUntilMillis) {
                TransactionKey key = open.removeFirst();
                asker.neverRan(key, Optional.ofNullable(rivals.get(key)));
            }
        }

        private <T> void fetch(ChunkQuery wanted, Function<byte[], T> check, Consumer<T> done) {
            Clock.Timer deadline = host.clock().after(CHUNK_DEADLINE_MILLIS, () -> {
                fetcher.reset();
                next(false);
            });
            fetcher.fetch(wanted, check, checked -> {
                deadline.cancel();
                done.accept(checked);
                next(true);
            });
        }
    }
}
