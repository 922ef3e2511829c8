package granary.ordering.proposal;

import granary.ordering.chain.Ancestry;
import granary.ordering.chain.PendingBlocks.Outline;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.dispersal.ProposalCode;
import granary.protocol.genesis.Epoch;

/**
 * Decides how much of a certificate a leader fills. A full one takes a further round trip on a connection that has lost a
 * packet. While liars abstain, one voter that gets it late is enough to keep it from becoming final, and liars can
 * provide the junk that fills it. So blocks shrink once large ones are seen to be late. No vote depends on this.
 */
final class CertificateLimit {
    /**
     * After so many blocks in a row that fill over a third of the certificate and are not final, the next fills at most
     * a third, which makes them final.
     */
    private static final int MAX_LARGE_IN_A_ROW = 2;

    private final int fullBytes;
    private final int thirdBytes;
    private final int lapViews;
    private long fullFromView;

    CertificateLimit(Epoch epoch) {
        fullBytes = AvailabilityCertificate.maxBytes(epoch.storage());
        thirdBytes = fullBytes / 3;
        // Where blocks travel in pieces, voters wait for a late one. Smaller blocks would only lengthen the backlog.
        lapViews = ProposalCode.isUsedIn(epoch) ? 0 : epoch.ordering().size();
    }

    /** A block that was on time is final before its child is notarized. */
    void observe(Ancestry.Known tip, long view) {
        if (tip.unfinalized().stream()
                .anyMatch(
                        block -> isLarge(block) && block.height() < tip.parent().height())) {
            fullFromView = view + lapViews;
        }
    }

    int maxBytes(Ancestry.Known tip, long view, boolean small) {
        long largeInARow =
                tip.unfinalized().reversed().stream().takeWhile(this::isLarge).count();
        if (small || largeInARow >= MAX_LARGE_IN_A_ROW) {
            return thirdBytes;
        }
        return view < fullFromView ? 2 * thirdBytes : fullBytes;
    }

    private boolean isLarge(Outline block) {
        return block.certificateBytes() > thirdBytes;
    }
}
