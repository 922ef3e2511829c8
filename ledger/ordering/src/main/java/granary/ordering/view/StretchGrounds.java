package granary.ordering.view;

import granary.protocol.genesis.Epoch;

/**
 * Decides whether the deadline may exceed the one in genesis. Many turns must have failed ({@link FailedTurns}). That
 * proves nothing by itself, because a Byzantine leader can spoil several honest turns. So honest messages must also have
 * been measured to be late ({@link DelayProbe}), or else the chain must have stopped.
 */
final class StretchGrounds {
    /**
     * After so many laps without a finalization the deadline may stretch, although echoes are on time. So many turns in
     * a row include one of every honest leader.
     */
    private static final int STALLED_LAPS = 2;

    /** A stall lasts at least so many turns, because liars could spoil most of two laps in a small committee. */
    private static final int MIN_STALLED_TURNS = 32;

    /**
     * For how many laps the deadline may stay stretched after a stall, if turns go on being slow. A cause that no echo
     * shows can be shown again only by another stall, so the finding holds for long.
     */
    private static final int LAPS_AFTER_STALL = 32;

    private final FailedTurns failedTurns;
    private final DelayProbe probe;
    private final long lapTurns;
    private long turnsSinceFinalization;
    private long turnsLeftAfterStall;

    StretchGrounds(Epoch epoch, DelayProbe probe) {
        this.probe = probe;
        failedTurns = new FailedTurns(epoch.ordering());
        lapTurns = epoch.ordering().size();
    }

    void onTurn(ViewState ended, boolean missed, boolean notarized) {
        failedTurns.onTurn(ended.leader, missed, notarized);
        probe.onTurn(ended.view, failedTurns.suggestSlowNetwork());
        turnsSinceFinalization++;
        if (!failedTurns.suggestSlowNetwork()) {
            turnsLeftAfterStall = 0;
        } else if (turnsSinceFinalization > Math.max(STALLED_LAPS * lapTurns, MIN_STALLED_TURNS)
                && !probe.showsDelay()) {
            turnsLeftAfterStall = LAPS_AFTER_STALL * lapTurns;
        } else if (turnsLeftAfterStall > 0) {
            turnsLeftAfterStall--;
        }
    }

    void onFinalized() {
        turnsSinceFinalization = 0;
    }

    boolean hold() {
        return failedTurns.suggestSlowNetwork() && (probe.showsDelay() || turnsLeftAfterStall > 0);
    }
}
