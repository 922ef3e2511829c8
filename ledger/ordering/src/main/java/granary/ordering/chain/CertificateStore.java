package granary.ordering.chain;

import static java.util.Objects.requireNonNull;

import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.verify.Verified;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the quorum certificates (notarizations, nullifications and finalizations) from the chain's head on. The
 * highest one decides the current view. Only a quorum can add one, so Byzantine nodes cannot make the store grow. Memory
 * holds only the last few.
 */
public final class CertificateStore {
    /** The certificates that stay in memory. The others are read from disk when they are needed. */
    private static final int CERTIFICATES_IN_MEMORY = 256;

    /** A run of nullified views that is this long is remembered, so that it is not read again at every step. */
    private static final int LONG_RUN_VIEWS = 32;

    private final Disk disk;
    private final ViewTable<VoteCertificate> stored;

    /** The view of the epoch's opening block. The handover counts as its finalization. */
    private long openingView;

    private long highestView;
    private @Nullable VoteCertificate highestNotarization;
    private @Nullable VoteCertificate highestFinalization;

    /** Every view above the first of these, through the second, is nullified. */
    private long nullifiedAboveView;

    private long nullifiedThroughView;

    CertificateStore(Disk disk, Epoch epoch) {
        Committee orderers = epoch.ordering();
        this.disk = disk;

        OrderingTable.CERTIFICATES.forEach(disk, VoteCertificate::read, certificate -> {
            if (certificate.view() > epoch.openingView()
                    && certificate.voters().entries().stream().anyMatch(voter -> !orderers.has(voter.signer()))) {
                throw new UnreadableDataException("a stored certificate names a voter that does not exist");
            }
            noteIfHighest(certificate);
        });
        stored = new ViewTable<>(
                disk,
                new ViewTable.Filing<>(
                        OrderingTable.CERTIFICATES,
                        VoteCertificate::read,
                        VoteCertificate::view,
                        VoteCertificate::vote),
                CERTIFICATES_IN_MEMORY);
        enter(epoch);
    }

    void enter(Epoch epoch) {
        openingView = epoch.openingView();
        highestView = Math.max(highestView, openingView);
        highestNotarization = viewOf(highestNotarization) > openingView ? highestNotarization : null;
        highestFinalization = viewOf(highestFinalization) > openingView ? highestFinalization : null;
    }

    public long highestView() {
        return highestView;
    }

    public long currentView() {
        return highestView() + 1;
    }

    public long finalizedView() {
        return Math.max(openingView, viewOf(highestFinalization));
    }

    /** A finalization also proves a notarization. */
    long highestNotarizedView() {
        return Math.max(finalizedView(), viewOf(highestNotarization));
    }

    /** Whether a certificate of this vote would be new. A finalization settles every view up to its own. */
    public boolean lacks(Vote vote) {
        return vote.view() > finalizedView() && get(vote.choice(), vote.view()) == null;
    }

    /** Writes the certificate without a sync. The next vote's sync covers it, and nothing depends on it before then. */
    public void add(Verified<VoteCertificate> verified) {
        VoteCertificate certificate = verified.value();
        noteIfHighest(certificate);
        var writes = new Writes();
        Runnable written = stored.put(certificate, writes, _ -> {});
        disk.write(writes, written);
    }

    public boolean isNullified(long view) {
        return get(Choice.NULLIFY, view) != null;
    }

    /** Returns the highest view between the two that is not known to be nullified, or the lower one if all above it are. */
    long highestNotNullified(long aboveView, long throughView) {
        long view = throughView;
        // A long run is followed to its end, or a near parent would displace what was read for a deep one.
        while ((view > aboveView || throughView - view >= LONG_RUN_VIEWS) && isNullified(view)) {
            boolean remembered = view > nullifiedAboveView && view <= nullifiedThroughView;
            view = remembered ? nullifiedAboveView : view - 1;
        }
        if (throughView - view >= LONG_RUN_VIEWS
                && (view != nullifiedAboveView || throughView > nullifiedThroughView)) {
            nullifiedAboveView = view;
            nullifiedThroughView = throughView;
        }
        return Math.max(view, aboveView);
    }

    /** Returns the block that was notarized in this view, if known. A finalization also proves a notarization. */
    public @Nullable Hash notarized(long view) {
        VoteCertificate finalization = get(Choice.FINALIZE, view);
        VoteCertificate proof = finalization != null ? finalization : get(Choice.NOTARIZE, view);
        return proof == null ? null : proof.vote().block();
    }

    /** Returns the highest notarization above the finalized view. */
    public Optional<VoteCertificate> highestOpenNotarization() {
        return Optional.ofNullable(highestNotarization).filter(notarization -> notarization.view() > finalizedView());
    }

    /** Returns the lowest finalization in memory above the given view, which must be below {@link #finalizedView}. */
    VoteCertificate firstFinalizationAfter(long view) {
        return stored.recentFrom(view + 1)
                .filter(certificate -> certificate.vote().choice() == Choice.FINALIZE)
                .findFirst()
                .orElseGet(() -> requireNonNull(highestFinalization));
    }

    /** Returns a certificate of the highest view, if that is above the given one. */
    public @Nullable VoteCertificate latestAbove(long view) {
        return highestView() > view ? highest().getLast() : null;
    }

    /** Returns what brings a peer up to date: the highest finalization, and the certificate that opened this view. */
    public List<VoteCertificate> highest() {
        long view = highestView();
        Stream<VoteCertificate> opening = Stream.of(Choice.FINALIZE, Choice.NULLIFY, Choice.NOTARIZE)
                .flatMap(choice -> Stream.ofNullable(get(choice, view)))
                .limit(1);
        return Stream.concat(Stream.ofNullable(highestFinalization), opening)
                .distinct()
                .toList();
    }

    /**
     * Returns the certificates from this view down. Every kind that a view has is included, because peers that hold
     * different kinds must be able to agree on a parent.
     */
    public Stream<VoteCertificate> downFrom(long view) {
        return stored.downFrom(
                        view,
                        Comparator.comparing(certificate -> certificate.vote().choice()))
                .takeWhile(certificate -> certificate.view() > openingView);
    }

    /** The view's own certificates stay, so the highest one is never dropped. */
    void pruneBelow(long view) {
        var writes = new Writes();
        stored.deleteRecent(certificate -> certificate.view() < view, writes);
        var _ = stored.deleteOlderThrough(view - 1, writes);
        disk.write(writes, () -> {});
    }

    private @Nullable VoteCertificate get(Choice choice, long view) {
        for (VoteCertificate certificate : stored.in(view)) {
            if (certificate.vote().choice() == choice) {
                return certificate;
            }
        }
        return null;
    }

    private void noteIfHighest(VoteCertificate certificate) {
        highestView = Math.max(highestView, certificate.view());
        Choice choice = certificate.vote().choice();
        if (choice == Choice.FINALIZE && certificate.view() > finalizedView()) {
            highestFinalization = certificate;
        } else if (choice == Choice.NOTARIZE && certificate.view() > viewOf(highestNotarization)) {
            highestNotarization = certificate;
        }
    }

    private static long viewOf(@Nullable VoteCertificate certificate) {
        return certificate == null ? 0 : certificate.view();
    }

    public static byte[] key(VoteCertificate certificate) {
        return OrderingTable.CERTIFICATES.key(certificate.view(), certificate.vote());
    }
}
