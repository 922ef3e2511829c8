package granary.ordering.chain;

import static java.util.Objects.requireNonNull;

import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.message.OrderingMessage.CertificatesRequest;
import granary.protocol.message.OrderingMessage.Proposed;
import granary.protocol.port.Disk;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The finalized chain and the pending blocks above it. It applies Simplex's rule for parents, and commits the blocks
 * that a finalization covers.
 */
public final class BlockTree {
    /**
     * How many nullified views a leader looks back for a block that it holds, when it lacks the highest notarized one.
     * The certificates of so many views are in memory.
     */
    private static final int MAX_VIEWS_PASSED_OVER = 64;

    private final FinalizedChain chain;
    private final PendingBlocks pending;
    private final CertificateStore certificates;
    private final AncestorWalk ancestors;
    private BiConsumer<List<Block>, VoteCertificate> forked = (_, _) -> {};

    private BlockTree(Disk disk, Epoch epoch) {
        certificates = new CertificateStore(disk, epoch);
        chain = new FinalizedChain(epoch, disk);
        pending = new PendingBlocks(disk);
        ancestors = new AncestorWalk(chain, pending);
    }

    public static BlockTree on(Disk disk, Epoch epoch) {
        return new BlockTree(disk, epoch);
    }

    public FinalizedChain chain() {
        return chain;
    }

    public PendingBlocks pending() {
        return pending;
    }

    public CertificateStore certificates() {
        return certificates;
    }

    /** Makes the epoch's opening block final, unless the chain has passed it. Nothing of an earlier epoch counts from then on. */
    public void enter(Epoch epoch) {
        certificates.enter(epoch);
        chain.enter(epoch);
    }

    /** A proposal needs a notarized base, and a nullification of every view between the two. */
    public Ancestry under(Proposed proposal) {
        long parentView = proposal.baseView();
        if (parentView < certificates.finalizedView() || parentView >= proposal.view()) {
            return new Ancestry.Impossible();
        }
        long openView = certificates.highestNotNullified(parentView, proposal.view() - 1);
        if (openView > parentView) {
            return missingCertificateOf(openView);
        }
        Hash parent = notarized(parentView);
        if (parent == null) {
            return missingCertificateOf(parentView);
        }
        return parent.equals(proposal.base()) ? ancestors.downFrom(parentView, parent) : new Ancestry.Impossible();
    }

    /** What this node would build on now: the highest notarized block, if every view since was nullified. */
    public Ancestry tip() {
        long view = Math.max(chain.head().view(), certificates.highestNotarizedView());
        long openView = certificates.highestNotNullified(view, certificates.highestView());
        return openView > view
                ? missingCertificateOf(openView)
                : ancestors.downFrom(view, requireNonNull(notarized(view)));
    }

    /**
     * Returns the highest block that this node holds and may build on, if the tip itself is missing. A notarized block
     * whose view was also nullified need not be extended. Byzantine voters can make one in private, and show each leader
     * its notarization just as the turn begins.
     */
    public Optional<Ancestry.Known> heldBelowTip() {
        long lowestView = Math.max(certificates.finalizedView(), certificates.highestView() - MAX_VIEWS_PASSED_OVER);
        for (long view = certificates.highestView(); view > lowestView && certificates.isNullified(view); view--) {
            Hash block = notarized(view - 1);
            if (block != null && ancestors.downFrom(view - 1, block) instanceof Ancestry.Known known) {
                return Optional.of(known);
            }
        }
        return Optional.empty();
    }

    /**
     * Commits each finalized block together with its ancestors, as far as this node has their bodies. A long run need not
     * fit in memory, so its top is committed first, and the rest is filled in like any gap.
     *
     * @param resume calls this again, once the disk has taken a part of such a run
     */
    public void commit(Runnable resume) {
        extendChain();
        chain.fillFrom(pending, resume);
    }

    /** Tells the listener of each finalization of another branch, with those of its blocks that are at hand. */
    public void ifForked(BiConsumer<List<Block>, VoteCertificate> listener) {
        forked = listener;
    }

    /** Adds consecutive final blocks above the head. Returns false if they are of another branch. */
    public boolean extend(List<Block> blocks, VoteCertificate finalization) {
        if (blocks.isEmpty() || !chain.mayLeadTo(blocks.getFirst().header())) {
            forked.accept(blocks, finalization);
            return false;
        }
        chain.extend(blocks, finalization);
        return true;
    }

    private void extendChain() {
        while (certificates.finalizedView() > chain.head().view()) {
            VoteCertificate finalization =
                    certificates.firstFinalizationAfter(chain.head().view());
            Hash top = finalization.vote().block();
            Ancestry ancestry = ancestors.downFrom(finalization.view(), top);
            if (ancestry instanceof Ancestry.Missing) {
                return;
            }
            List<Block> blocks = pending.downFrom(
                    finalization.view(),
                    top,
                    header -> header.view() > chain.head().view(),
                    FinalizedChain.MAX_COMMIT_BYTES);
            if (ancestry instanceof Ancestry.Impossible) {
                forked.accept(blocks, finalization);
                return;
            }
            if (!extend(blocks, finalization)) {
                return;
            }
        }
    }

    /** Drops the blocks and certificates that the chain has passed. */
    public void prune() {
        pending.prune(chain);
        certificates.pruneBelow(chain.head().view());
    }

    private @Nullable Hash notarized(long view) {
        return view == chain.head().view() ? chain.headDigest() : certificates.notarized(view);
    }

    private Ancestry missingCertificateOf(long view) {
        return new Ancestry.Missing(new CertificatesRequest(certificates.finalizedView(), view));
    }
}
