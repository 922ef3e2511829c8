package granary.protocol.request;

import granary.protocol.genesis.Peer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Something that is wanted from peers. The {@link Requester} calls these methods, and only {@link #timedOut} may call it back. */
public interface Request {
    /** Spreads requests over peers that are all alike: each turn puts the next of them first. */
    static <P extends Peer> List<P> inTurn(List<P> alike, int turn) {
        var rotated = new ArrayList<>(alike);
        Collections.rotate(rotated, -turn);
        return rotated;
    }

    /** The peers that should be able to answer, the best first. */
    List<? extends Peer> candidates();

    /** The peers that might be able to answer. They are asked last, and lacking the answer is not held against them. */
    default List<? extends Peer> lastResorts() {
        return List.of();
    }

    /** How many peers to ask at first, or how many more after so many timeouts. */
    default int width(int timeouts) {
        return 1;
    }

    /** About how many bytes the answers will have in all. */
    long bytes();

    /** The shortest wait before more peers are asked, if that is longer than the policy's. */
    default long leastTimeoutMillis() {
        return 0;
    }

    void sendTo(List<Peer> peers);

    /** A timeout has passed, and more peers are about to be asked unless the request is cancelled now. */
    default void timedOut() {}
}
