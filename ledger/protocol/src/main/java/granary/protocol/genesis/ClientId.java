package granary.protocol.genesis;

/**
 * Identifies one connection from one of a member's clients. The node that accepts it numbers it, and never reuses a
 * number.
 */
public record ClientId(int member, long connection) implements Peer {
    @Override
    public Principal principal() {
        return new MemberId(member);
    }

    @Override
    public String toString() {
        return "member:" + member;
    }
}
