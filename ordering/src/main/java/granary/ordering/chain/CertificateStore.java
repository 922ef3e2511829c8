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
 * highest one decides the current view. Only a quorum can add one, so Byzantine nodes cannot make the store grow. Memory
 * holds what each one says, and the signatures of only the last few.
 */
public final class CertificateStore {
    private static final int CERTIFICATES_IN_MEMORY = 256;

    private final Disk disk;
    private final CachedValues<VoteCertificate> stored;
    private final NavigableMap<Long, Map<Choice, Vote>> byView = new TreeMap<>();
    private final NavigableMap<Long, Vote> finalizations = new TreeMap<>();

    CertificateStore(Disk disk) {
        this.disk = disk;
        stored = new CachedValues<>(disk, CERTIFICATES_IN_MEMORY, VoteCertificate::read);
        OrderingTable.CERTIFICATES.forEach(disk, VoteCertificate::read, certificate -> remember(certificate.vote()));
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
        remember(certificate.vote());
        stored.put(key(certificate), certificate);
    }

    public boolean isNullified(long view) {
        return get(Choice.NULLIFY, view) != null;
    }

    /** Returns the block that was notarized in this view, if known. A finalization also proves a notarization. */
    public @Nullable Hash notarized(long view) {
        Vote proof = finalizations.getOrDefault(view, get(Choice.NOTARIZE, view));
        return proof == null ? null : proof.block();
    }

    /** Returns the highest notarization above the finalized view. */
    public Optional<VoteCertificate> highestOpenNotarization() {
        return byView.tailMap(finalizedView(), false).descendingMap().values().stream()
                .flatMap(kinds -> Stream.ofNullable(kinds.get(Choice.NOTARIZE)))
                .findFirst()
                .map(this::certificateOf);
    }

    /** Returns the lowest finalization above the given view, which must be below {@link #finalizedView}. */
    VoteCertificate firstFinalizationAfter(long view) {
        return certificateOf(finalizations.tailMap(view, false).firstEntry().getValue());
    }

    /** Returns a certificate of the highest view, if that is above the given one. */
    public @Nullable VoteCertificate latestAbove(long view) {
        return highestView() > view ? highest().getLast() : null;
    }

    /** Returns what brings a peer up to date: the highest finalization, and the certificate that opened this view. */
    public List<VoteCertificate> highest() {
        long view = highestView();
        Stream<Vote> opening = Stream.of(Choice.FINALIZE, Choice.NULLIFY, Choice.NOTARIZE)
                .flatMap(choice -> Stream.ofNullable(get(choice, view)))
                .limit(1);
        return Stream.concat(Stream.ofNullable(finalizations.get(finalizedView())), opening)
                .distinct()
                .map(this::certificateOf)
                .toList();
    }

    /**
     * Returns the certificates from this view down. Every kind that a view has is included, because peers that hold
     * different kinds must be able to agree on a parent.
     */
    public Stream<VoteCertificate> downFrom(long view) {
        return byView.headMap(view, true).descendingMap().values().stream()
                .flatMap(kinds -> kinds.values().stream())
                .map(this::certificateOf);
    }

    /** The view's own certificates stay, so the highest one is never dropped. */
    void pruneBelow(long view) {
        var writes = new Writes();
        Map<Long, Map<Choice, Vote>> settled = byView.headMap(view, false);
        settled.values().forEach(kinds -> kinds.values().forEach(vote -> stored.delete(key(vote), writes)));
        settled.clear();
        finalizations.headMap(view, false).clear();
        disk.write(writes, () -> {});
    }

    private @Nullable Vote get(Choice choice, long view) {
        return byView.getOrDefault(view, Map.of()).get(choice);
    }

    private VoteCertificate certificateOf(Vote vote) {
        return stored.get(key(vote));
    }

    private void remember(Vote vote) {
        byView.computeIfAbsent(vote.view(), _ -> new EnumMap<>(Choice.class)).put(vote.choice(), vote);
        if (vote.choice() == Choice.FINALIZE) {
            finalizations.put(vote.view(), vote);
        }
    }

    public static byte[] key(VoteCertificate certificate) {
        return key(certificate.vote());
    }

    private static byte[] key(Vote vote) {
        return OrderingTable.CERTIFICATES.key(vote.view(), vote);
    }
}
