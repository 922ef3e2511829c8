package granary.ordering.view;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.Echo;
import granary.protocol.message.OrderingMessage.EchoRequest;
import granary.protocol.port.Host;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Measures whether honest messages exceed the delay bound, by timing an echo from each peer. An echo waits for no third
 * party, so a Byzantine node can make only itself late. If more than f peers are late, an honest message was.
 */
public final class DelayProbe {
    /**
     * For how many laps a peer whose echo was late counts as slow. It is asked again after one, so a lasting delay is
     * found again before it is forgotten.
     */
    private static final int KEPT_LAPS = 2;

    /** A peer is asked at most about so often in a lap. Asking in every turn took as many messages as the votes. */
    private static final int MAX_REQUESTS_IN_A_LAP = 4;

    /** For how long this node remembers its slowest sync. */
    private static final long SLOW_SYNC_KEPT_MILLIS = 2000;

    /** What is known of one peer. Turns are counted as this node sees them end. */
    private static final class Timings {
        long askedTurn;
        long askedMillis = ViewState.NEVER;

        /** The answer to the open request, if it came in time. */
        @Nullable
        Echo echo;

        long proposedView;
        long lateTurn = Long.MIN_VALUE;

        /** When the peer was last late, or said that more than f of its own peers are. */
        long slowTurn = Long.MIN_VALUE;
    }

    private final NodeId self;
    private final Host host;
    private final int faults;
    private final int lapTurns;
    private final long roundTripMillis;
    private final Map<NodeId, Timings> peers = new LinkedHashMap<>();

    /** How long this node took to check each leader's last block. */
    private final long[] blockCheckMillis;

    private long turn;
    private long firstView;
    private long ownProposedView;
    private long ownSyncMillis;
    private long slowestSyncMillis;
    private long slowestSyncEndedMillis;
    private long voteCheckMillis;

    public DelayProbe(Epoch epoch, NodeId self, Host host) {
        this.self = self;
        this.host = host;
        faults = epoch.ordering().faults();
        lapTurns = epoch.ordering().size();
        blockCheckMillis = new long[lapTurns];
        roundTripMillis = 2L * epoch.timing().delayMillis();
        epoch.ordering().nodesExcept(self).forEach(peer -> peers.put(peer, new Timings()));
    }

    public void onRequest(NodeId peer, EchoRequest request) {
        if (host.network().hasRoom(peer)) {
            boolean findsDelay = areManyRecent(timings -> timings.lateTurn);
            long handlingMillis = honestBlockCheckMillis() + ownSyncMillis;
            host.network().send(peer, new Echo(request.number(), handlingMillis, ownProposedView, findsDelay));
        }
    }

    /**
     * An echo crosses the links as a proposal and a vote do, but is neither synced nor checked. So the times of those steps
     * are added: this node's sync, the peer's check of a block and its sync, and this node's check of the votes.
     */
    public void onEcho(NodeId peer, Echo echo) {
        Timings timings = peers.get(peer);
        if (timings != null && timings.askedMillis != ViewState.NEVER && timings.askedTurn == echo.number()) {
            long tookMillis = host.clock().steadyMillis() - timings.askedMillis + ownSyncMillis + voteCheckMillis;
            if (echo.handlingMillis() <= roundTripMillis - tookMillis) {
                timings.echo = echo;
            }
        }
    }

    public void onProposal(NodeId leader, long view) {
        Timings timings = peers.get(leader);
        if (timings != null) {
            timings.proposedView = Math.max(timings.proposedView, view);
        } else if (leader.equals(self)) {
            ownProposedView = Math.max(ownProposedView, view);
        }
    }

    public void onVoteSynced(long tookMillis) {
        ownSyncMillis = tookMillis;
        if (tookMillis >= slowestRecentSyncMillis()) {
            slowestSyncMillis = tookMillis;
            slowestSyncEndedMillis = host.clock().steadyMillis();
        }
    }

    /** The longest that one of this node's votes has lately waited for its disk and its processors. */
    long slowestRecentSyncMillis() {
        return host.clock().steadyMillis() - slowestSyncEndedMillis < SLOW_SYNC_KEPT_MILLIS
                ? slowestSyncMillis
                : ownSyncMillis;
    }

    public void onBlockChecked(NodeId leader, long tookMillis) {
        blockCheckMillis[leader.index()] = tookMillis;
    }

    public void onVotesChecked(long tookMillis) {
        voteCheckMillis = tookMillis;
    }

    /** Judges the requests whose time is up. New ones are sent only in doubt, so a healthy network carries none. */
    void onTurn(long view, boolean inDoubt) {
        if (turn++ == 0) {
            firstView = view;
        }
        long nowMillis = host.clock().steadyMillis();
        peers.forEach((peer, timings) -> {
            if (timings.askedMillis < nowMillis - roundTripMillis) {
                judge(timings);
            }
            if (inDoubt
                    && timings.askedMillis == ViewState.NEVER
                    && timings.lateTurn <= turn - lapTurns
                    && timings.askedTurn <= turn - lapTurns / MAX_REQUESTS_IN_A_LAP) {
                timings.askedTurn = turn;
                timings.askedMillis = nowMillis;
                host.network().send(peer, new EchoRequest(turn));
                host.monitor().count("echo.requests", 1);
            }
        });
    }

    /** A peer's word counts too, because the slow links may all be between other nodes. */
    boolean showsDelay() {
        return areManyRecent(timings -> timings.slowTurn);
    }

    /**
     * A block may be slow where an echo is quick. The peer sent its last proposal before its echo, so that is due by now
     * as well, unless it was sent before this node took part.
     */
    private void judge(Timings timings) {
        Echo echo = timings.echo;
        if (echo == null || echo.proposedView() > Math.max(timings.proposedView, firstView)) {
            timings.lateTurn = turn;
            timings.slowTurn = turn;
        } else if (echo.findsDelay()) {
            timings.slowTurn = turn;
        }
        timings.askedMillis = ViewState.NEVER;
        timings.echo = null;
    }

    /** A leader chooses how hard its block is to check, so the f longest times are left out. */
    private long honestBlockCheckMillis() {
        return Arrays.stream(blockCheckMillis).sorted().toArray()[blockCheckMillis.length - 1 - faults];
    }

    private boolean areManyRecent(ToLongFunction<Timings> turnOf) {
        long oldTurn = turn - (long) KEPT_LAPS * lapTurns;
        return peers.values().stream()
                        .filter(timings -> turnOf.applyAsLong(timings) > oldTurn)
                        .count()
                > faults;
    }
}
