package granary.ordering.proposal;

import granary.ordering.view.ActiveViews;
import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.ViewState;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.StorageMessage.DeferAcknowledgements;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.stream.LongStream;

/**
 * Asks the holders for their acknowledgements only while this orderer needs them. A leader always does. A voter needs them to
 * tell whether an idle ledger has work, and to bill lanes when room in the certificate is scarce. So it does without them while the
 * ledger is <b>calm</b>: block after block comes on time with batches and room to spare. See journal/deferred-acknowledgements.md.
 */
public final class AcknowledgementDemand {
    /**
     * An orderer asks for acknowledgements again this many views before its turn. Even views that are skipped then leave time
     * for the answer, and it sees enough blocks to tell whether they lag.
     */
    private static final int VIEWS_AHEAD = 4;

    /** It has them deferred only if its turn is further away than this, since the two requests cost as much as two views' worth. */
    private static final int LEAST_VIEWS_AWAY = 8;

    /** A calm block has at most this part of the largest certificate's size. Lanes that flood fill a third, and one batch more. */
    private static final int CALM_BLOCK_PERCENT = 60;

    private final NodeId self;
    private final Epoch epoch;
    private final Host host;
    private final ActiveViews views;
    private long calmBlocks;
    private boolean deferred;

    public AcknowledgementDemand(NodeIdentity identity, Host host, ActiveViews views) {
        self = identity.self();
        epoch = identity.epoch();
        this.host = host;
        this.views = views;
    }

    boolean isDeferred() {
        return deferred;
    }

    /**
     * A block whose proposal did not come here may have been empty. More than f calm blocks must come in a row, so that liars
     * cannot make all orderers change their minds in every view.
     */
    void onNotarized(ViewState viewState) {
        Block block = viewState.proposal == null ? null : viewState.proposal.block();
        boolean isCalm = block != null
                && !block.isEmpty()
                && block.bytes() <= AvailabilityCertificate.maxBytes(epoch.storage()) * CALM_BLOCK_PERCENT / 100;
        calmBlocks = isCalm ? calmBlocks + 1 : 0;
        defer(epoch.version() >= ProtocolVersions.THIRD
                && calmBlocks > epoch.ordering().faults()
                && !leadsWithin(deferred ? VIEWS_AHEAD : LEAST_VIEWS_AWAY));
    }

    /** This node's turn also comes nearer through views that fail. */
    public void onNewView() {
        defer(deferred && !leadsWithin(VIEWS_AHEAD));
    }

    /** A late block ends the calm at once, so the acknowledgements are here before the next leader must be timed. */
    public void watch(ViewState viewState, DeadlineTimer timer) {
        if (deferred && viewState.proposal == null && timer.hasCome(viewState.expectedMillis)) {
            calmBlocks = 0;
            defer(false);
        }
    }

    private void defer(boolean next) {
        if (next != deferred) {
            deferred = next;
            host.network().sendToAll(epoch.storage().nodes(), new DeferAcknowledgements(deferred));
        }
    }

    private boolean leadsWithin(int ahead) {
        long view = views.current().view;
        return LongStream.rangeClosed(view, view + ahead)
                .anyMatch(soon -> views.near(soon).orElseThrow().leader.equals(self));
    }
}
