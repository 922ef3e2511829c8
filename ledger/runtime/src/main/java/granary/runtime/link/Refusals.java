package granary.runtime.link;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The nodes that, when last reached, proved their keys to a client and then refused it. Any thread may use it. */
final class Refusals {
    enum Reason {
        /** The node hung up without a challenge. That is all that it tells a key which it does not know. */
        UNKNOWN_KEY(
                "The nodes refuse this client's key. If a charter has replaced it, start again with the member's present key."),
        /** See {@link Link#closeForWantOfRoom}. */
        NO_ROOM("The nodes refuse this client, because its member has too many connections: "
                + PeerQuota.MAX_CONNECTIONS + " at each. Let each of the member's programs share one client.");

        private final String sentence;

        Reason(String sentence) {
            this.sentence = sentence;
        }
    }

    private final Map<PublicKey, Reason> nodes = new ConcurrentHashMap<>();

    void add(PublicKey node, Reason reason) {
        nodes.put(node, reason);
    }

    void remove(PublicKey node, Reason reason) {
        nodes.remove(node, reason);
    }

    void remove(PublicKey node) {
        nodes.remove(node);
    }

    boolean has(PublicKey node) {
        return nodes.containsKey(node);
    }

    /** Returns a sentence for whoever got no answer, if more of a layer's nodes refuse than may be faulty. */
    Optional<String> explanation(Epoch epoch) {
        return Stream.of(Reason.values())
                .filter(reason -> isCertain(reason, epoch))
                .findFirst()
                .map(reason -> reason.sentence);
    }

    /** Whether an honest node is among those that refuse for this reason. */
    boolean isCertain(Reason reason, Epoch epoch) {
        return refuses(epoch.storage(), reason) || refuses(epoch.execution(), reason);
    }

    private boolean refuses(Committee layer, Reason reason) {
        return layer.seats().stream()
                        .filter(seat -> nodes.get(seat.key()) == reason)
                        .count()
                > layer.faults();
    }
}
