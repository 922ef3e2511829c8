package granary.execution.serve;

import granary.execution.archive.Archive;
import granary.execution.limit.MemoryQuota;
import granary.protocol.evidence.store.EvidenceServer;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.ClientId;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.Host;
import java.util.Optional;

/** Serves this node's attestations and stored evidence to operators, even when the node has halted. */
public final class OperatorRequestHandler {
    /** The signed roots in one answer. */
    private static final int ROOTS_PER_PAGE = 2048;
    /** The requests for roots that one member may have open. */
    private static final int PAGES_OUT_PER_MEMBER = 4;

    private final Host host;
    private final Archive archive;
    private final EvidenceServer evidence;
    private final MemoryQuota pagesOut;

    public OperatorRequestHandler(Host host, Archive archive, EvidenceStore evidenceStore) {
        this.host = host;
        this.archive = archive;
        evidence = new EvidenceServer(host, evidenceStore);
        pagesOut = new MemoryQuota(PAGES_OUT_PER_MEMBER, PAGES_OUT_PER_MEMBER, 0);
    }

    public void roots(ClientId client, OperatorMessage.RootsRequest request) {
        if (host.network().hasRoom(client) && pagesOut.admits(client.member(), 1)) {
            pagesOut.charge(client.member(), 1);
            sendRoots(client, request);
        }
    }

    /** If the page is pruned while it is read, the next attempt starts higher. */
    private void sendRoots(ClientId client, OperatorMessage.RootsRequest request) {
        long from = Math.max(request.fromHeight(), archive.excusedHeight() + 1);
        archive.queryFor(
                client,
                reader -> Optional.of(new OperatorMessage.Roots(
                        request.request(), reader.blocks().attestations(from, ROOTS_PER_PAGE))),
                Optional.<OperatorMessage.Roots>empty(),
                page -> page.ifPresentOrElse(
                        roots -> {
                            pagesOut.charge(client.member(), -1);
                            host.network().send(client, roots);
                        },
                        () -> sendRoots(client, request)));
    }

    public void evidence(ClientId client, OperatorMessage.EvidenceRequest request) {
        evidence.onRequest(client, request);
    }
}
