package granary.protocol.genesis;

import granary.protocol.codec.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A newcomer or a leaver at the other end of a link, named by the seat that it awaits or had. */
public record Guest(Role role, NodeId seat) implements Peer {
    public Guest {
        MalformedException.require(role == Role.NEWCOMER || role == Role.LEAVER, "a guest is a newcomer or a leaver");
    }

    public static Guest newcomer(NodeId seat) {
        return new Guest(Role.NEWCOMER, seat);
    }

    public static Guest leaver(NodeId seat) {
        return new Guest(Role.LEAVER, seat);
    }

    public static boolean isNewcomer(Peer peer, Layer layer) {
        return peer instanceof Guest guest && guest.role == Role.NEWCOMER && guest.layer() == layer;
    }

    public static boolean isLeaver(Peer peer, Layer layer) {
        return peer instanceof Guest guest && guest.role == Role.LEAVER && guest.layer() == layer;
    }

    public Layer layer() {
        return seat.layer();
    }

    /** Returns the seat, which another key holds. So nothing may be counted by it. */
    @Override
    public Principal principal() {
        return seat;
    }

    @Override
    public int hashCode() {
        // An enum's own hash differs from run to run, which would make the simulator nondeterministic.
        return 31 * seat.hashCode() + role.name().hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Guest that && role == that.role && seat.equals(that.seat);
    }

    @Override
    public String toString() {
        return role + " " + seat;
    }

    public static List<Guest> leavers(Epoch epoch, Layer layer) {
        return epoch.seatsLeft().stream()
                .filter(seat -> seat.layer() == layer)
                .map(Guest::leaver)
                .toList();
    }
}
