package granary.protocol.genesis;

/**
 * Identifies one connection from one of a member's clients. The node that accepts it numbers it, and never reuses a
 * number.
 *
 * @param member a member's index, or an observer's number. An observer has a member's quotas for reading
 */
public record ClientId(int member, long connection) implements Peer {
    /** Observers are numbered from here, above any member, in the order in which charters first named them. */
    public static final int FIRST_OBSERVER = 1 << 16;

    public static boolean isObserver(int number) {
        return number >= FIRST_OBSERVER;
    }

    @Override
    public Principal principal() {
        return new MemberId(member);
    }

    @Override
    public String toString() {
        return isObserver(member) ? "observer:" + (member - FIRST_OBSERVER) : "member:" + member;
    }
}
