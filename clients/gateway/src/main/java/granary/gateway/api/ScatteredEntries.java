package granary.gateway.api;

import granary.client.trade.ProofBundle;
import granary.client.trade.ProofBundle.FeedPlace;
import granary.protocol.state.Entry;
import granary.protocol.statement.EntryProof;
import granary.protocol.statement.FeedPage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Keeps the entries that the last bulks of returns have fetched, if those lie far apart in their feeds. Each then takes a page of its own,
 * and one request may not have the time for all. So its retry goes on from there. This class is thread-safe.
 */
final class ScatteredEntries {
    /** Each has at most 10,000 proofs. */
    private static final int BULKS_KEPT = 2;

    /** This many pages take about a second. */
    private static final int FEW_PAGES = 64;

    private record Wanted(long epoch, List<FeedPlace> places) {}

    private final SequencedMap<Wanted, Map<FeedPlace, EntryProof>> kept = new LinkedHashMap<>();

    /** A return needs a proof of the present epoch, so no other's are used. */
    List<Entry> fetch(ProofBundle records, List<FeedPlace> places) {
        long pages = places.stream()
                .map(place -> new FeedPlace(place.member(), place.sequence() / FeedPage.FULL))
                .distinct()
                .count();
        if (pages <= FEW_PAGES) {
            return records.fetchEntries(places, new HashMap<>());
        }
        var wanted = new Wanted(records.epoch().number(), places);
        Map<FeedPlace, EntryProof> proofs = take(wanted);
        try {
            return records.fetchEntries(places, proofs);
        } finally {
            keep(wanted, proofs);
        }
    }

    private synchronized Map<FeedPlace, EntryProof> take(Wanted wanted) {
        return Objects.requireNonNullElseGet(kept.remove(wanted), HashMap::new);
    }

    private synchronized void keep(Wanted wanted, Map<FeedPlace, EntryProof> proofs) {
        kept.putLast(wanted, proofs);
        if (kept.size() > BULKS_KEPT) {
            var _ = kept.pollFirstEntry();
        }
    }
}
