package granary.execution.serve;

import granary.execution.limit.MemoryQuota;
import granary.protocol.genesis.ClientId;
import granary.protocol.message.ClientMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Buffers clients' subscriptions to transaction outcomes while the executor is still loading its state. Clients connect
 * long before a large ledger is loaded.
 */
public final class EarlyWatches {
    /**
     * The watches that are kept for one member while the ledger is being loaded. This is all that one client has in
     * flight. Further keys are dropped, and the client asks again.
     */
    private static final int KEYS_PER_MEMBER = 16_384;

    private final Map<ClientId, List<ClientMessage.Watch>> byClient = new LinkedHashMap<>();
    private final MemoryQuota quota = new MemoryQuota(KEYS_PER_MEMBER, KEYS_PER_MEMBER, 0);

    public void hold(ClientId client, ClientMessage.Watch watch) {
        int keys = watch.keys().size();
        if (keys > 0 && quota.admits(client.member(), keys)) {
            quota.charge(client.member(), keys);
            byClient.computeIfAbsent(client, _ -> new ArrayList<>()).add(watch);
        }
    }

    public void disconnected(ClientId client) {
        List<ClientMessage.Watch> held = byClient.remove(client);
        if (held != null) {
            held.forEach(watch -> quota.charge(client.member(), -watch.keys().size()));
        }
    }

    public void handTo(ClientRequestHandler handler) {
        byClient.forEach((client, watches) -> watches.forEach(watch -> handler.watch(client, watch)));
        byClient.clear();
        quota.clear();
    }
}
