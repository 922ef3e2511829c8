package granary.storage.accept;

import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.LaneShared;
import granary.protocol.port.Host;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells a member's processes how many of them use its lane. They do not know of each other, and together would overrun
 * the lane's quota. Each holder would then take other batches, and almost none would reach a quorum.
 */
public final class LaneSharers {
    private final Host host;
    private final long memoryMillis;

    /** For each member, when each of its open connections last sent a piece. */
    private final Map<Integer, Map<ClientId, Long>> sentMillis = new TreeMap<>();

    public LaneSharers(Host host, Timing timing) {
        this.host = host;
        memoryMillis = LaneShared.memoryMillis(timing);
    }

    public void onPiece(ClientId client) {
        long nowMillis = host.clock().steadyMillis();
        Map<ClientId, Long> sharers = sentMillis.computeIfAbsent(client.member(), _ -> new LinkedHashMap<>());
        sharers.put(client, nowMillis);
        sharers.values().removeIf(millis -> nowMillis - millis > memoryMillis);
        if (sharers.size() > LaneShared.PROCESSES_AT_FULL_PACE && host.network().hasRoom(client)) {
            host.network().send(client, new LaneShared(sharers.size()));
        }
    }

    public void onDisconnected(ClientId client) {
        Map<ClientId, Long> sharers = sentMillis.get(client.member());
        if (sharers != null) {
            sharers.remove(client);
        }
    }
}
