package granary.execution.serve;

import granary.execution.archive.Archive;
import granary.execution.limit.Quota;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Genesis;
import granary.protocol.locker.EvidenceLocker;
import granary.protocol.locker.EvidenceServer;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.Host;

/** What this node has signed, and the evidence that it has kept. It answers also when the node has halted. */
public final class OperatorDesk {
    private static final int ROOTS_PER_PAGE = 2048;
    private static final int PAGES_OUT_PER_MEMBER = 4;

    private final Host host;
    private final Archive archive;
    private final EvidenceServer evidence;
    private final Quota pagesOut;

    public OperatorDesk(Genesis genesis, Host host, Archive archive, EvidenceLocker locker) {
        this.host = host;
        this.archive = archive;
        evidence = new EvidenceServer(host, locker);
        pagesOut = new Quota(genesis.members().size(), PAGES_OUT_PER_MEMBER, PAGES_OUT_PER_MEMBER, 0);
    }

    public void roots(ClientId client, OperatorMessage.RootsRequest request) {
        if (host.network().hasRoom(client) && pagesOut.admits(client.member(), 1)) {
            pagesOut.charge(client.member(), 1);
            archive.consultFor(
                    client, reader -> reader.blocks().attestations(request.fromHeight(), ROOTS_PER_PAGE), page -> {
                        pagesOut.charge(client.member(), -1);
                        host.network().send(client, new OperatorMessage.Roots(request.request(), page));
                    });
        }
    }

    public void evidence(ClientId client, OperatorMessage.EvidenceRequest request) {
        evidence.onRequest(client, request);
    }
}
