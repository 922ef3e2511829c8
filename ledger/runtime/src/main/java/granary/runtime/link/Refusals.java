package granary.runtime.link;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The nodes that, when last reached, proved their keys to a client and then hung up without a challenge. That is all that
 * a node tells a key which it does not know. Any thread may use it.
 */
final class KeyRefusals {
    private final Set<PublicKey> nodes = ConcurrentHashMap.newKeySet();

    void add(PublicKey node) {
        nodes.add(node);
    }

    void remove(PublicKey node) {
        nodes.remove(node);
    }

    /** Returns a sentence for whoever got no answer, if more of a layer's nodes refuse than may be faulty. */
    Optional<String> explanation(Epoch epoch) {
        return Stream.of(epoch.storage(), epoch.execution()).anyMatch(this::refuses)
                ? Optional.of(
                        "The nodes refuse this client's key. If a charter has replaced it, start again with the member's present key.")
                : Optional.empty();
    }

    private boolean refuses(Committee layer) {
        return layer.seats().stream().filter(seat -> nodes.contains(seat.key())).count() > layer.faults();
    }
}
