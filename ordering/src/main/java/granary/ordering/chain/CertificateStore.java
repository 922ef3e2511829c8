package granary.ordering.chain;

import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.protocol.verify.Verified;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the quorum certificates (notarizations, nullifications and finalizations) from the chain's head on. The
 * highest one decides the current view. Only a quorum can add one, so Byzantine nodes cannot make the store grow.
 */
public final class CertificateStore {
    private final Disk disk;
    private final NavigableMap<Long, Map<Choice, VoteCertificate>> byView = new TreeMap<>();
    private final NavigableMap<Long, VoteCertificate> finalizations = new TreeMap<>();

    CertificateStore(Disk disk) {
        this.disk = disk;
        OrderingTable.CERTIFICATES.all(disk, VoteCertificate::read).forEach(this::remember);
    }

    public long highestView() {
        return byView.isEmpty() ? 0 : byView.lastKey();
    }

    public long currentView() {
        return highestView() + 1;
    }

    public long finalizedView() {
        return finalizations.isEmpty() ? 0 : finalizations.lastKey();
    }

    /** Whether a certificate of this vote would be new. A finalization settles every view up to its own. */
    public boolean lacks(Vote vote) {
        return vote.view() > finalizedView() && get(vote.choice(), vote.view()) == null;
    }

    /** Writes the certificate without a sync. The next vote's sync covers it, and nothing depends on it before then. */
    public void add(Verified<VoteCertificate> verified) {
        VoteCertificate certificate = verified.value();
        remember(certificate);
        disk.write(new Writes().put(key(certificate), certificate.encode()), () -> {});
    }

    public boolean isNullified(long view) {
        return get(Choice.NULLIFY, view) != null;
    }

    /** Returns the block that was notarized in this view, if known. A finalization also proves a notarization. */
    public @Nullable Hash notarized(long view) {
        VoteCertificate proof = finalizations.getOrDefault(view, get(Choice.NOTARIZE, view));
        return proof == null ? null : proof.vote().block();
    }

    /** Returns the highest notarization above the finalized view. */
    public Optional<VoteCertificate> highestOpenNotarization() {
        return byView.tailMap(finalizedView(), false).descendingMap().values().stream()
                .flatMap(kinds -> Stream.ofNullable(kinds.get(Choice.NOTARIZE)))
                .findFirst();
    }

    /** Returns the lowest finalization above the given view, which must be below {@link #finalizedView}. */
    VoteCertificate firstFinalizationAfter(long view) {
        return finalizations.tailMap(view, false).firstEntry().getValue();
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
        return Stream.concat(Stream.ofNullable(finalizations.get(finalizedView())), opening)
                .distinct()
                .toList();
    }

    /**
     * Returns the certificates from this view down. Every kind that a view has is included, because peers that hold
     * different kinds must be able to agree on a parent.
     */
    public Stream<VoteCertificate> downFrom(long view) {
        return byView.headMap(view, true).descendingMap().values().stream().flatMap(kinds -> kinds.values().stream());
    }

    /** The view's own certificates stay, so the highest one is never dropped. */
    void pruneBelow(long view) {
        var writes = new Writes();
        Map<Long, Map<Choice, VoteCertificate>> settled = byView.headMap(view, false);
        settled.values().forEach(kinds -> kinds.values().forEach(certificate -> writes.delete(key(certificate))));
        settled.clear();
        finalizations.headMap(view, false).clear();
        disk.write(writes, () -> {});
    }

    private @Nullable VoteCertificate get(Choice choice, long view) {
        return byView.getOrDefault(view, Map.of()).get(choice);
    }

    private void remember(VoteCertificate certificate) {
        Choice choice = certificate.vote().choice();
        byView.computeIfAbsent(certificate.view(), _ -> new EnumMap<>(Choice.class))
                .put(choice, certificate);
        if (choice == Choice.FINALIZE) {
            finalizations.put(certificate.view(), certificate);
        }
    }

    public static byte[] key(VoteCertificate certificate) {
        return OrderingTable.CERTIFICATES.key(certificate.view(), certificate.vote());
    }
}
