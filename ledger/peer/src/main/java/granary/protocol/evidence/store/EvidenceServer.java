package granary.protocol.evidence.store;

import granary.protocol.genesis.Peer;
import granary.protocol.limit.FairScheduler;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.port.Host;

/**
 * Serves a node's stored evidence of Byzantine behaviour to its peers. An item may be as large as a batch, so items are
 * read in the background, under one shared rate limit.
 */
public final class EvidenceServer {
    private static final long BYTES_PER_SECOND = 8_000_000;
    private static final long BURST_BYTES = 256 << 10;
    private static final int MAX_WAITING_EACH = 8;

    /** A request costs this much beyond the bytes that are read for it. */
    private static final int REQUEST_COST_BYTES = 8 << 10;

    private final Host host;
    private final EvidenceStore evidenceStore;
    private final FairScheduler scheduler;

    public EvidenceServer(Host host, EvidenceStore evidenceStore) {
        this.host = host;
        this.evidenceStore = evidenceStore;
        scheduler = new FairScheduler(host.clock(), BYTES_PER_SECOND, BURST_BYTES, 1);
    }

    public void onRequest(Peer peer, EvidenceRequest request) {
        if (scheduler.waitingFor(peer) >= MAX_WAITING_EACH) {
            // That is no fault: honest processes of one member may ask together, and each repeats its request.
            host.monitor().count("requests_refused", 1);
            return;
        }
        scheduler.submit(peer, finished -> {
            if (host.network().hasRoom(peer)) {
                evidenceStore.answerInBackground(request, host.workers(), (item, bytesRead) -> {
                    host.network().send(peer, item);
                    finished.accept(REQUEST_COST_BYTES + bytesRead);
                });
            } else {
                finished.accept(0);
            }
        });
    }
}
