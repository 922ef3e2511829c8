package granary.ordering.chain;

import static java.util.Objects.requireNonNull;

import granary.ordering.chain.PendingBlocks.Outline;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.CertificatesRequest;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The finalized chain and the pending blocks above it. It applies Simplex's rule for parents, and commits the blocks
 * that a finalization covers.
 */
public record BlockTree(FinalizedChain chain, PendingBlocks pending, CertificateStore certificates) {
    public static BlockTree on(Disk disk, Genesis genesis) {
        var certificates = new CertificateStore(disk);
        if (certificates
                .downFrom(Long.MAX_VALUE)
                .flatMap(certificate -> certificate.voters().entries().stream())
                .anyMatch(voter -> !genesis.ordering().has(voter.signer()))) {
            throw new UnreadableDataException("a stored certificate names a voter that does not exist");
        }
        return new BlockTree(new FinalizedChain(genesis, disk), new PendingBlocks(disk), certificates);
    }

    /** A block needs a notarized parent, and a nullification of every view between the two. */
    public Ancestry under(BlockHeader header) {
        long parentView = header.parentView();
        if (parentView < certificates.finalizedView() || parentView >= header.view()) {
            return new Ancestry.Impossible();
        }
        for (long view = header.view() - 1; view > parentView; view--) {
            if (!certificates.isNullified(view)) {
                return missingCertificateOf(view);
            }
        }
        Hash parent = notarized(parentView);
        if (parent == null) {
            return missingCertificateOf(parentView);
        }
        return parent.equals(header.parent()) ? downFrom(parentView, parent) : new Ancestry.Impossible();
    }

    /** What this node would build on now: the highest notarized block, if every view since was nullified. */
    public Ancestry tip() {
        for (long view = certificates.highestView(); ; view--) {
            Hash block = notarized(view);
            if (block != null) {
                return downFrom(view, block);
            }
            if (!certificates.isNullified(view)) {
                return missingCertificateOf(view);
            }
        }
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

    private void extendChain() {
        while (certificates.finalizedView() > chain.head().view()) {
            VoteCertificate finalization =
                    certificates.firstFinalizationAfter(chain.head().view());
            switch (downFrom(finalization.view(), finalization.vote().block())) {
                case Ancestry.Known _ ->
                    chain.extend(
                            pending.downFrom(
                                    finalization.vote().block(),
                                    header -> header.view() > chain.head().view(),
                                    FinalizedChain.MAX_COMMIT_BYTES),
                            finalization);
                case Ancestry.Missing _ -> {
                    return;
                }
                case Ancestry.Impossible _ ->
                    throw new IllegalStateException("view " + finalization.view() + " finalized a block off the chain");
            }
        }
    }

    /**
     * Drops the blocks and certificates that the chain has passed. A block that may belong in a gap stays, because the
     * peer that sent the tip may be withholding the only other copy.
     */
    public void prune() {
        pending.prune(header -> header.view() <= chain.head().view() && !chain.mayBeMissing(header));
        certificates.pruneBelow(chain.head().view());
    }

    private @Nullable Hash notarized(long view) {
        return view == chain.head().view() ? chain.headDigest() : certificates.notarized(view);
    }

    private Ancestry missingCertificateOf(long view) {
        return new Ancestry.Missing(new CertificatesRequest(certificates.finalizedView(), view));
    }

    /** The ancestors of a notarized block need no certificates of their own: its voters checked them. */
    private Ancestry downFrom(long topView, Hash top) {
        var blocks = new ArrayList<Outline>();
        long view = topView;
        Hash digest = top;
        while (view > chain.head().view()) {
            Outline block = pending.outline(digest);
            if (block == null) {
                return new Ancestry.Missing(new BlockRequest(digest));
            }
            blocks.add(block);
            view = block.header().parentView();
            digest = block.header().parent();
        }
        if (!digest.equals(chain.headDigest())) {
            return new Ancestry.Impossible();
        }
        return blocks.isEmpty()
                ? Ancestry.Known.atHeadOf(chain)
                : Ancestry.Known.endingOn(requireNonNull(pending.get(top)), blocks.reversed());
    }
}
