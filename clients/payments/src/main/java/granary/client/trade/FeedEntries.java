package granary.client.trade;

import granary.client.trade.ProofBundle.FeedPlace;
import granary.protocol.state.Entry;
import granary.protocol.state.ProvenEntry;
import granary.protocol.statement.BlockEntries;
import granary.protocol.statement.EntryProof;
import granary.protocol.statement.FeedPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Fetches and caches the proofs of single entries. A page of a feed proves all its entries, so one serves every wanted entry
 * that it reaches, and only those entries' proofs are kept. This class is not thread-safe.
 */
final class FeedEntries {
    private static final int PAGES_AT_ONCE = 8;

    private final Function<FeedPlace, CompletableFuture<FeedPage>> pageFrom;
    private final Map<FeedPlace, Optional<EntryProof>> known = new HashMap<>();

    FeedEntries(Function<FeedPlace, CompletableFuture<FeedPage>> pageFrom) {
        this.pageFrom = pageFrom;
    }

    Optional<EntryProof> entry(FeedPlace place) {
        if (!known.containsKey(place)) {
            var _ = fetch(List.of(place), new HashMap<>());
        }
        return known.getOrDefault(place, Optional.empty());
    }

    List<Entry> fetch(List<FeedPlace> places, Map<FeedPlace, EntryProof> progress) {
        Set<FeedPlace> wanted = places.stream()
                .filter(place -> place.sequence() >= 0 && !progress.containsKey(place))
                .collect(Collectors.toSet());
        var asked = new ArrayDeque<CompletableFuture<FeedPage>>();
        for (Iterator<FeedPlace> starts = startsOfPages(wanted).iterator(); starts.hasNext() || !asked.isEmpty(); ) {
            while (starts.hasNext() && asked.size() < PAGES_AT_ONCE) {
                asked.add(pageFrom.apply(starts.next()));
            }
            pick(ProofBundle.await(asked.remove()), wanted, progress);
        }
        places.forEach(place -> known.put(place, Optional.ofNullable(progress.get(place))));
        return places.stream()
                .map(progress::get)
                .filter(Objects::nonNull)
                .map(EntryProof::entry)
                .toList();
    }

    private static List<FeedPlace> startsOfPages(Set<FeedPlace> wanted) {
        var starts = new ArrayList<FeedPlace>();
        wanted.stream()
                .sorted(Comparator.comparingInt(FeedPlace::member).thenComparingLong(FeedPlace::sequence))
                .forEachOrdered(place -> {
                    if (starts.isEmpty()
                            || starts.getLast().member() != place.member()
                            || place.sequence() - starts.getLast().sequence() >= FeedPage.FULL) {
                        starts.add(place);
                    }
                });
        return starts;
    }

    private static void pick(FeedPage page, Set<FeedPlace> wanted, Map<FeedPlace, EntryProof> into) {
        long sequence = page.cursor();
        for (BlockEntries block : page.blocks()) {
            for (ProvenEntry proven : block.entries()) {
                var place = new FeedPlace(page.member(), sequence++);
                if (wanted.contains(place)) {
                    into.put(place, new EntryProof(proven, block.block(), page.seal()));
                }
            }
        }
    }
}
