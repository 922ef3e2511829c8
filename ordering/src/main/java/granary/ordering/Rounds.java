package granary.ordering;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The views near the current one, and their leaders. Whatever is sent of a view further off is dropped. */
final class Rounds {
    static final int WINDOW_VIEWS = 16;

    private final Genesis genesis;
    private final Certificates certificates;
    private final NavigableMap<Long, Round> byView = new TreeMap<>();
    private final NavigableMap<Long, List<NodeId>> leadersByLap = new TreeMap<>();

    Rounds(Genesis genesis, Certificates certificates) {
        this.genesis = genesis;
        this.certificates = certificates;
    }

    static boolean isNear(long view, long currentView) {
        return Math.abs(view - currentView) <= WINDOW_VIEWS;
    }

    Round current() {
        return of(certificates.currentView());
    }

    Optional<Round> near(long view) {
        return isNear(view, certificates.currentView()) ? Optional.of(of(view)) : Optional.empty();
    }

    /** The views nearby that have ended since the last one with a notarized block, latest first. */
    List<Round> sinceLastNotarized() {
        return byView
                .subMap(certificates.finalizedView(), false, certificates.currentView(), false)
                .descendingMap()
                .values()
                .stream()
                .takeWhile(round -> certificates.notarized(round.view) == null)
                .toList();
    }

    void prune() {
        long lowestView = certificates.currentView() - WINDOW_VIEWS;
        byView.headMap(lowestView).clear();
        leadersByLap.headMap(lowestView / genesis.ordering().size()).clear();
    }

    private Round of(long view) {
        return byView.computeIfAbsent(view, _ -> new Round(view, leaderOf(view)));
    }

    private NodeId leaderOf(long view) {
        int size = genesis.ordering().size();
        return leadersByLap.computeIfAbsent(view / size, genesis::leadersOfLap).get((int) (view % size));
    }
}
