package granary.ordering.view;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.Echo;
import granary.protocol.port.Host;
import granary.protocol.port.Workers;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * The adaptive view timeout: how long a leader has from when its block is due until the block is notarized. It has the
 * value in genesis, or twice that on a crowded machine, unless honest nodes have proved too slow for that ({@link StretchGrounds}). It then
 * follows the time that honest leaders take. While no block is notarized there is no such time, and it doubles.
 *
 * <p>That takes more than f turns, which is long if each takes seconds. Until then it follows {@link EchoRounds}.
 */
public final class ViewDeadline {
    /**
     * The longest deadline that a leader is ever given. This allows for three messages of four seconds each, and the
     * same margin as at any other pace.
     */
    private static final long MAX_MILLIS = 15_000;

    /**
     * A view without a notarization shows only that something failed, so it counts for no more than this, which
     * stretches the deadline to 4 s. Any block that is merely slow is notarized late, and then shows how long its
     * leader needs.
     */
    private static final long MAX_GUESSED_TURN_MILLIS = 3200;

    /**
     * A leader's time of this length or more falls by at most a sixteenth in each turn. Where turns take this long
     * their times scatter widely, and a deadline that followed each quick one would fail most views. So such a time
     * fades slowly, unless the leader meets the deadline in genesis again.
     */
    private static final long LONG_TURN_MILLIS = 1000;

    /** On a crowded machine the deadline is at least this many times the one in genesis, as the tick is at half pace. */
    private static final int CROWDED_FACTOR = 2;

    /**
     * On a crowded machine a leader also gets this many times as long as this node's own votes have lately taken to sync, since
     * its steps wait for the same processors. See journal/onset.md.
     */
    private static final int SYNCS_IN_A_TURN = 6;

    /** That makes the deadline at most this many times the one in genesis. */
    private static final int STARVED_FACTOR = 10;

    private final Workers workers;
    private final DelayProbe probe;
    private final long leastMillis;
    private final int faults;
    private final long[] lastTurnMillis;
    private final StretchGrounds grounds;
    private final EchoRounds rounds;
    private long millis;

    /** What the deadline would be by the leaders' turns alone. */
    private long byTurnsMillis;

    /** The time of the last round of echoes, if it exceeded that. Otherwise this is zero. */
    private long slowRoundMillis;

    /** Any notarization ends the run, however late it is. Otherwise f stalling leaders could prolong a run of slow turns. */
    private int unnotarizedInARow;

    public ViewDeadline(Epoch epoch, NodeId self, Host host, DelayProbe probe) {
        leastMillis = epoch.timing().viewDeadlineMillis();
        workers = host.workers();
        this.probe = probe;
        faults = epoch.ordering().faults();
        lastTurnMillis = new long[epoch.ordering().size()];
        grounds = new StretchGrounds(epoch, probe);
        rounds = new EchoRounds(epoch, self, host);
        byTurnsMillis = leastMillis;
        millis = leastMillis;
    }

    /**
     * Records the outcome of one leader's view.
     *
     * @param tookMillis the time until the view was notarized or nullified, which exceeds the deadline if that was
     *     missed
     */
    public void onTurn(ViewState ended, long tookMillis, boolean notarized) {
        grounds.onTurn(ended, tookMillis >= floorMillis(), notarized);
        NodeId leader = ended.leader;
        long beforeMillis = lastTurnMillis[leader.index()];
        boolean recovered = notarized && tookMillis < floorMillis();
        lastTurnMillis[leader.index()] = Math.max(
                notarized ? tookMillis : Math.min(tookMillis, MAX_GUESSED_TURN_MILLIS),
                recovered || beforeMillis < LONG_TURN_MILLIS ? 0 : beforeMillis - beforeMillis / 16);
        boolean missed = tookMillis >= millis;
        unnotarizedInARow = notarized ? 0 : unnotarizedInARow + 1;
        if (missed && unnotarizedInARow > faults && grounds.hold()) {
            // Every leader is taken to need twice as long, until its next turn shows otherwise.
            long guessMillis = Math.min(2 * millis, MAX_GUESSED_TURN_MILLIS);
            Arrays.setAll(lastTurnMillis, index -> Math.max(lastTurnMillis[index], guessMillis));
        }
        if ((missed && notarized) || slowRoundMillis > 0) {
            rounds.beginUnlessOpen();
        }
        adapt();
    }

    /** Returns how long after its block is due a view has ended, whoever leads it, unless honest messages are late. */
    public long longestTurnMillis() {
        return millis() + 2 * leastMillis / 3;
    }

    public void onOverdueTurn() {
        rounds.beginUnlessOpen();
    }

    /**
     * Returns whether the deadline has changed. A slow round is followed by another at once, so the deadline falls as soon
     * as the links are quick again.
     */
    public boolean onEcho(NodeId peer, Echo echo) {
        OptionalLong round = rounds.onEcho(peer, echo);
        long beforeMillis = millis;
        if (round.isPresent()) {
            slowRoundMillis = round.getAsLong() > byTurnsMillis ? round.getAsLong() : 0;
            adapt();
        }
        if (slowRoundMillis > 0) {
            rounds.beginUnlessOpen();
        }
        return millis != beforeMillis;
    }

    /** Only a round can take back what a slow round has added, so it must not be lost with the links. */
    public void onConnected(NodeId peer) {
        if (slowRoundMillis > 0) {
            rounds.askAgain(peer);
            rounds.beginUnlessOpen();
        }
    }

    /** Records how long a leader needed whose view had already ended when its block was notarized. */
    public void onLateNotarization(NodeId leader, long tookMillis) {
        lastTurnMillis[leader.index()] = Math.max(lastTurnMillis[leader.index()], tookMillis);
        unnotarizedInARow = 0;
        adapt();
    }

    /** Whether every leader's last turn took under a third of a message delay, which long links do not allow. */
    public boolean wereAllTurnsQuick() {
        return Arrays.stream(lastTurnMillis).allMatch(turnMillis -> 9 * turnMillis < leastMillis);
    }

    public void onFinalized() {
        grounds.onFinalized();
    }

    public long millis() {
        long starvedMillis = Math.min(SYNCS_IN_A_TURN * probe.slowestRecentSyncMillis(), STARVED_FACTOR * leastMillis);
        return starvedMillis > millis && workers.isCrowded() ? starvedMillis : millis;
    }

    /** Returns by how much the deadline exceeds the one in genesis. */
    public long stretchMillis() {
        return millis() - leastMillis;
    }

    /** Returns the bound on message delay that the present deadline allows for. */
    public long delayMillis() {
        return millis() / 3;
    }

    private void adapt() {
        long[] rising = Arrays.stream(lastTurnMillis).sorted().toArray();
        long honestMillis = grounds.hold() ? rising[rising.length - 1 - faults] : 0;
        byTurnsMillis = withMargin(honestMillis);
        // A round is two messages, and a turn is allowed three.
        millis = Math.max(byTurnsMillis, withMargin(3 * slowRoundMillis / 2));
    }

    /** Turns scatter more widely while they wait for processors. */
    private long withMargin(long turnMillis) {
        return Math.min(Math.max(turnMillis + turnMillis / (workers.isCrowded() ? 2 : 4), floorMillis()), MAX_MILLIS);
    }

    private long floorMillis() {
        return workers.isCrowded() ? CROWDED_FACTOR * leastMillis : leastMillis;
    }
}
