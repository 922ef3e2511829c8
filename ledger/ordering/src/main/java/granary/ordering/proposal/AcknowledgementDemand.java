package granary.ordering.proposal;

import granary.ordering.chain.Ancestry;
import granary.ordering.chain.FinalizedChain;
import granary.ordering.view.ActiveViews;
import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.ViewState;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.StorageMessage.DeferAcknowledgements;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the holders for their acknowledgements only while this orderer needs them. A leader always does. A voter needs them to
 * tell whether an idle ledger has work, and to bill lanes when room in the certificate is scarce. So it does without them while the
 * ledger is <b>calm</b>: block after block comes with batches and room to spare. See journal/deferred-acknowledgements.md.
 */
public final class AcknowledgementDemand {
    /**
     * An orderer asks for acknowledgements again this many views before its turn. Even views that are skipped then leave time
     * for the answer, and it sees enough blocks to tell whether they lag.
     */
    private static final int VIEWS_AHEAD = 4;

    /** It has them deferred only if its turn is further away than this, since the two requests cost as much as two views' worth. */
    private static final int LEAST_VIEWS_AWAY = 8;

    /** Room is scarce when two blocks in a row have over this part of the largest certificate's size. Lanes that flood fill a third, and one batch more. */
    private static final int LARGE_BLOCK_PERCENT = 60;

    /** Holders follow the chain at a relaxed pace, so a request tells them the batches of so many final blocks. */
    private static final int BLOCKS_UNKNOWN_TO_HOLDERS = 7;

    private final NodeId self;
    private final FinalizedChain chain;
    private final Epoch epoch;
    private final Host host;
    private final ActiveViews views;
    private long calmBlocks;
    private boolean wasLarge;
    private @Nullable BlockHeader lastSeen;
    private boolean deferred;

    public AcknowledgementDemand(NodeIdentity identity, Host host, ActiveViews views, FinalizedChain chain) {
        this.chain = chain;
        self = identity.self();
        epoch = identity.epoch();
        this.host = host;
        this.views = views;
    }

    boolean isDeferred() {
        return deferred;
    }

    /** Whether lone signatures that it asks for now may still be of use in its turn. Every lane needs time for two turns of its own. */
    boolean leadsSoon() {
        return leadsWithin(LEAST_VIEWS_AWAY);
    }

    /**
     * More than f calm blocks must come before it defers again, so that liars cannot make all orderers change their minds in
     * every view. A block whose proposal did not come here counts for nothing.
     */
    void onNotarized(ViewState viewState) {
        if (viewState.proposal != null) {
            Block block = viewState.proposal.block();
            boolean isLarge =
                    block.bytes() > AvailabilityCertificate.maxBytes(epoch.storage()) * LARGE_BLOCK_PERCENT / 100;
            calmBlocks = block.isEmpty() || (isLarge && wasLarge) ? 0 : calmBlocks + 1;
            wasLarge = isLarge;
            lastSeen = block.header();
        }
        defer(epoch.version() >= ProtocolVersions.THIRD
                && calmBlocks > epoch.ordering().faults()
                && !leadsWithin(deferred ? VIEWS_AHEAD : LEAST_VIEWS_AWAY));
    }

    /** This node's turn also comes nearer through views that fail. */
    public void onNewView() {
        defer(deferred && !leadsWithin(VIEWS_AHEAD));
    }

    /**
     * A block that this node has not seen may have been empty, and the ledger idle. So the calm ends if its child is late. It also
     * ends once a view has timed out, since a backlog's batches get their places only while they arrive. A block that is merely late must not end it, or an
     * overloaded network would get six times the acknowledgements.
     */
    public void watch(ViewState viewState, Ancestry tip, DeadlineTimer timer) {
        boolean followsSeenBlock = tip instanceof Ancestry.Known known
                && known.view() == viewState.view - 1
                && known.parent().equals(lastSeen);
        if (deferred && !followsSeenBlock && viewState.proposal == null && timer.hasCome(viewState.expectedMillis)) {
            calmBlocks = 0;
            defer(false);
        }
    }

    private void defer(boolean next) {
        if (next != deferred) {
            deferred = next;
            host.network()
                    .sendToAll(
                            epoch.storage().nodes(),
                            new DeferAcknowledgements(deferred, deferred ? List.of() : latelyOrdered()));
        }
    }

    private List<Long> latelyOrdered() {
        return chain.recent().above(chain.head().height() - BLOCKS_UNKNOWN_TO_HOLDERS).reversed().stream()
                .flatMap(block -> block.batches().stream())
                .limit(DeferAcknowledgements.MAX_ORDERED)
                .map(batch -> batch.id().word0())
                .toList();
    }

    private boolean leadsWithin(int ahead) {
        long view = views.current().view;
        return LongStream.rangeClosed(view, view + ahead)
                .anyMatch(soon -> views.near(soon).orElseThrow().leader.equals(self));
    }
}
