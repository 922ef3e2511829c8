package granary.storage.accept;

import granary.protocol.batch.BatchCode;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Host;
import granary.protocol.port.Network;
import granary.protocol.port.NodeIdentity;
import granary.storage.store.PieceStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends a tick's pieces to the executors that have chosen this node, which saves them a round trip once the batches are
 * ordered. An executor that has made no choice gets the pieces with the lowest numbers, from whichever nodes hold those.
 */
public final class PieceForwarder {
    /**
     * While the newest block that a storage node has followed is older than this, it forwards its piece to every
     * executor, until the lane has a block's weight unordered. A block reaches a holder four messages after its
     * date, so this shows messages of about two seconds or more.
     */
    private static final long SLOW_CHAIN_MILLIS = 8000;

    private final Host host;
    private final BatchCode code;
    private final List<NodeId> executors;
    private final LaneQuotas quotas;
    private final PieceStore pieceStore;
    private final Map<NodeId, Boolean> wantedBy = new HashMap<>();

    public PieceForwarder(NodeIdentity identity, Host host, LaneQuotas quotas, PieceStore pieceStore) {
        this.host = host;
        this.quotas = quotas;
        this.pieceStore = pieceStore;
        code = identity.verifier().batches().code();
        executors = identity.epoch().execution().nodes();
    }

    public void onChoice(NodeId executor, boolean wanted) {
        wantedBy.put(executor, wanted);
    }

    /** Whether the batch that the lane has just been charged for is to be forwarded. */
    boolean admits(Principal lane) {
        return isChainSlow() ? quotas.mayForwardWhileSlow(lane) : quotas.mayForward(lane);
    }

    void forward(List<Store> stores) {
        if (isChainSlow()) {
            send(executors.stream(), stores);
            return;
        }
        Map<Boolean, List<NodeId>> byDrained = executors.stream()
                .filter(each -> wantedBy.getOrDefault(each, false))
                .collect(Collectors.partitioningBy(host.network()::isDrained));
        byDrained.forEach((isDrained, some) -> send(some.stream(), isDrained ? stores : likelyToBeOrdered(stores)));
        send(
                executors.stream().filter(each -> !wantedBy.containsKey(each)),
                stores.stream()
                        .filter(store -> code.isForwarded(store.piece().index()))
                        .toList());
    }

    /** A link with a queue is sent only these. Junk in that queue would hold up the answers that a final block waits for. */
    private List<Store> likelyToBeOrdered(List<Store> stores) {
        return stores.stream()
                .filter(store ->
                        quotas.hasEarnedForwarding(store.signedHeader().header().disperser()))
                .toList();
    }

    /**
     * While blocks come this late, a round trip for missing pieces could make their seals too old for readers. Every
     * holder then forwards its piece, so that the honest holders of a certificate are enough.
     */
    private boolean isChainSlow() {
        return host.clock().wallMillis() - pieceStore.followed().timeMillis() > SLOW_CHAIN_MILLIS;
    }

    private void send(Stream<NodeId> wanting, List<Store> stores) {
        var message = new ArrayList<Store>();
        int bytes = 0;
        for (Store store : stores) {
            bytes += store.piece().data().length();
            if (message.size() < Forwarded.MAX_PIECES && bytes <= Network.MAX_MESSAGE_BYTES / 2) {
                message.add(store);
            }
        }
        List<NodeId> to = wanting.filter(host.network()::hasRoom).toList();
        if (!message.isEmpty() && !to.isEmpty()) {
            host.network().sendToAll(to, new Forwarded(message));
        }
    }
}
