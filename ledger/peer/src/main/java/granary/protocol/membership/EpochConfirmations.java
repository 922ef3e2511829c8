package granary.protocol.membership;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.MembershipMessage;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Asks the storage nodes whether they are in this epoch, for as long as somebody waits to know. */
final class EpochConfirmations {
    /** How often the storage nodes that have not confirmed the epoch are asked again. */
    private static final long REPEAT_MILLIS = 500;

    private final Host host;
    private final NavigableMap<Long, Runnable> waiting = new TreeMap<>();

    /** The nonces rise, so an answer also serves every wait that began before its request. */
    private final Map<Peer, Long> answered = new HashMap<>();

    private Committee storage;
    private Clock.Timer repeat = Clock.Timer.NONE;
    private long nonce;

    EpochConfirmations(Host host, Epoch epoch) {
        this.host = host;
        storage = epoch.storage();
    }

    void await(Runnable confirmed) {
        waiting.put(++nonce, confirmed);
        ask();
    }

    void onConnected(Peer peer) {
        if (!waiting.isEmpty() && isHolder(peer)) {
            host.network().send(peer, new MembershipMessage.EpochRequest(nonce));
        }
    }

    void onConfirmed(Peer sender, long given) {
        if (!isHolder(sender) || given > nonce) {
            return;
        }
        answered.merge(sender, given, Math::max);
        while (!waiting.isEmpty() && confirmationsOf(waiting.firstKey()) >= storage.liveQuorum()) {
            waiting.pollFirstEntry().getValue().run();
        }
    }

    void enter(Epoch epoch) {
        storage = epoch.storage();
        waiting.clear();
        answered.clear();
    }

    private long confirmationsOf(long wait) {
        return answered.values().stream().filter(given -> given >= wait).count();
    }

    private void ask() {
        repeat.cancel();
        if (!waiting.isEmpty()) {
            List<NodeId> silent = storage.nodes().stream()
                    .filter(node -> answered.getOrDefault(node, 0L) < nonce)
                    .toList();
            host.network().sendToAll(silent, new MembershipMessage.EpochRequest(nonce));
            repeat = host.clock().after(REPEAT_MILLIS, this::ask);
        }
    }

    private static boolean isHolder(Peer peer) {
        return peer instanceof NodeId node && node.layer() == Layer.STORAGE;
    }
}
