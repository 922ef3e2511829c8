package granary.ordering.view;

import granary.ordering.chain.CertificateStore;
import granary.ordering.chain.FinalizedChain;
import granary.protocol.chain.Block;
import granary.protocol.chain.LeaderOrder;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Holds the state and the leader of each view near the current one. Messages about more distant views are dropped. */
public final class ActiveViews {
    /** Messages of a view further than this from the current one are dropped. */
    public static final int WINDOW_VIEWS = 16;

    private final LeaderOrder order;
    private final CertificateStore certificates;
    private final NavigableMap<Long, ViewState> byView = new TreeMap<>();
    private long followedHeight = -1;
    private long followedMissingBlocks;

    public ActiveViews(Epoch epoch, CertificateStore certificates) {
        order = new LeaderOrder(epoch);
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

    /** Whether this node has helped to send that block in pieces. */
    public boolean isCoded(long view, Hash block) {
        return near(view)
                .filter(viewState -> block.equals(viewState.codedBlock))
                .isPresent();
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
        byView.headMap(certificates.currentView() - WINDOW_VIEWS).clear();
    }

    /** Learns the order of leaders from the chain. A view whose leader this node had guessed wrongly begins afresh. */
    public void follow(FinalizedChain chain) {
        if (chain.hasEnded()
                || (chain.head().height() == followedHeight && chain.missingBlocks() == followedMissingBlocks)) {
            return;
        }
        followedHeight = chain.head().height();
        followedMissingBlocks = chain.missingBlocks();
        prune();
        if (order.follow(chain.head(), certificates.currentView() - WINDOW_VIEWS, height -> {
            Block block = chain.block(height);
            return block == null ? null : block.header();
        })) {
            byView.values().removeIf(viewState -> !viewState.leader.equals(order.leaderOf(viewState.view)));
        }
    }

    public LeaderOrder order() {
        return order;
    }

    private ViewState of(long view) {
        return byView.computeIfAbsent(view, _ -> new ViewState(view, order.leaderOf(view)));
    }
}
