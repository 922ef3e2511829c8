package granary.ordering.sync;

import granary.ordering.chain.Ancestry;
import granary.ordering.chain.CertificateStore;
import granary.ordering.view.ViewState;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.CertificatesRequest;
import granary.protocol.port.NodeIdentity;
import java.util.LinkedHashSet;
import java.util.List;

/** Decides which certificates and blocks an orderer lacks in order to take part in its view, and whom it asks for them. */
public final class MissingAncestry {
    private final NodeIdentity identity;
    private final CertificateStore certificates;
    private final BackfillClient backfill;
    private final BlockSync blockSync;

    public MissingAncestry(
            NodeIdentity identity, CertificateStore certificates, BackfillClient backfill, BlockSync blockSync) {
        this.identity = identity;
        this.certificates = certificates;
        this.backfill = backfill;
        this.blockSync = blockSync;
    }

    /** States again all that this node wants, and drops the other requests. */
    public void askFor(ViewState viewState, Ancestry tip) {
        if (!viewState.peersAhead.isEmpty()) {
            backfill.wantFromAll(new CertificatesRequest(viewState.view - 1, Long.MAX_VALUE), viewState.peersAhead);
        }
        if (!viewState.rivalProposers.isEmpty()) {
            long finalView = certificates.finalizedView();
            backfill.want(new CertificatesRequest(finalView, finalView), viewState.rivalProposers);
        }
        if (tip instanceof Ancestry.Missing(var request)) {
            var holders = new LinkedHashSet<>(likelyHoldersOfTheTip());
            if (viewState.proposal != null
                    && holders.size() > identity.epoch().ordering().faults()
                    && !viewState.leader.equals(identity.self())) {
                // Asking the voters puts off this node's request to the leader, which must hold what it built on.
                holders.add(viewState.leader);
            }
            backfill.wantFromAll(request, holders);
        }
        blockSync.askForWhatIsMissing();
        backfill.forgetTheRest();
    }

    /**
     * Returns up to f + 1 voters of the highest open notarization. Unless its block is already final, an honest one of
     * them holds what this node lacks.
     */
    private List<NodeId> likelyHoldersOfTheTip() {
        return certificates.highestOpenNotarization().stream()
                .flatMap(notarization -> notarization.voters().entries().stream())
                .map(voter -> NodeId.ordering(voter.signer()))
                .filter(voter -> !voter.equals(identity.self()))
                .limit(identity.epoch().ordering().faults() + 1L)
                .toList();
    }
}
