package granary.runtime.link;

/**
 * Tells from end to end whether one link lives, which TCP cannot where a proxy answers for the peer. An end that has
 * received something soon sends something, if only {@link LinkSignal#ALIVE}. So an end that has sent, and hears nothing for
 * long, has a dead link. A link that is busy both ways costs nothing, and an idle one a ping every two minutes.
 *
 * <p>Time is counted in checks, so a pause of this process is not taken for the peer's silence.
 */
final class LinkLiveness {
    static final long CHECK_MILLIS = 2_000;

    /** An answer is thus sent within 6 s. */
    static final int ANSWER_AFTER_CHECKS = 3;

    /** A message may take 4 s each way. That leaves 8 s for a peer that is busy or paused. */
    static final int DEAD_AFTER_CHECKS = 12;

    static final int PING_AFTER_CHECKS = 60;

    /** What a check finds to be due. */
    enum Due {
        NOTHING,
        ANSWER,
        PING,
        CLOSE
    }

    private boolean awaiting;
    private boolean owing;
    private int checksAwaited;
    private int checksOwed;
    private int checksSilent;

    /** Any bytes count, since a large frame may take long to arrive. */
    void heard() {
        awaiting = false;
        checksAwaited = 0;
        checksSilent = 0;
    }

    void owe() {
        owing = true;
    }

    void sent(boolean needsAnswer) {
        awaiting |= needsAnswer;
        owing = false;
        checksOwed = 0;
    }

    boolean isAwaiting() {
        return awaiting;
    }

    long unansweredMillis() {
        return checksAwaited * CHECK_MILLIS;
    }

    /** @param holdingBack whether this end has stopped reading, so that it cannot know what the peer has sent */
    Due check(boolean holdingBack) {
        if (holdingBack) {
            heard();
            owe();
        }
        if (awaiting && ++checksAwaited >= DEAD_AFTER_CHECKS) {
            return Due.CLOSE;
        }
        if (owing && ++checksOwed >= ANSWER_AFTER_CHECKS) {
            return Due.ANSWER;
        }
        return ++checksSilent >= PING_AFTER_CHECKS ? Due.PING : Due.NOTHING;
    }
}
