package granary.ordering.view;

import granary.ordering.chain.CertificateStore;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Holds the state and the leader of each view near the current one. Messages about more distant views are dropped. */
public final class ActiveViews {
    /** Messages of a view further than this from the current one are dropped. */
    public static final int WINDOW_VIEWS = 16;

    private final Epoch epoch;
    private final CertificateStore certificates;
    private final NavigableMap<Long, ViewState> byView = new TreeMap<>();
    private final NavigableMap<Long, List<NodeId>> leadersByLap = new TreeMap<>();

    public ActiveViews(Epoch epoch, CertificateStore certificates) {
        this.epoch = epoch;
        this.certificates = certificates;
    }

    public static boolean isNear(long view, long currentView) {
        return Math.abs(view - currentView) <= WINDOW_VIEWS;
    }

    public ViewState current() {
        return of(certificates.currentView());
    }

    public Optional<ViewState> near(long view) {
        return isNear(view, certificates.currentView()) ? Optional.of(of(view)) : Optional.empty();
    }

    /** Returns the nearby views that have ended since the last one with a notarized block, latest first. */
    public List<ViewState> sinceLastNotarized() {
        return byView
                .subMap(certificates.finalizedView(), false, certificates.currentView(), false)
                .descendingMap()
                .values()
                .stream()
                .takeWhile(viewState -> certificates.notarized(viewState.view) == null)
                .toList();
    }

    public void prune() {
        long lowestView = certificates.currentView() - WINDOW_VIEWS;
        byView.headMap(lowestView).clear();
        leadersByLap.headMap(lowestView / epoch.ordering().size()).clear();
    }

    private ViewState of(long view) {
        return byView.computeIfAbsent(view, _ -> new ViewState(view, leaderOf(view)));
    }

    private NodeId leaderOf(long view) {
        int size = epoch.ordering().size();
        return leadersByLap.computeIfAbsent(view / size, epoch::leadersOfLap).get((int) (view % size));
    }
}
