package granary.storage.pack;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.PackPlace;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.stripe.Shard;
import granary.protocol.stripe.StripeManifest;
import granary.protocol.volume.FileFlaw;
import granary.storage.store.BatchKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds pieces in the packs, for one task. Whatever is damaged or wrong reads as absent, and is noted for the {@link VolumeCatalogue}. */
public final class PackReader implements AutoCloseable {
    /** What a reader is charged for each file that is opened for it. */
    private static final int OPEN_COST_BYTES = 4096;

    /** Once a task's reads of packs have cost this much, it opens no further volume. */
    private static final int MAX_COST_BYTES = 8 << 20;

    /** The flaws that one task has met. */
    public static final class Findings {
        final SortedMap<Name, FileFlaw> flaws = new TreeMap<>();

        /** The volumes whose files have only blocks that were given up. */
        NumberRanges givenUp = NumberRanges.EMPTY;

        /** The volumes that have the base of a recovery and blocks that it gave up, and whose proof file had been pruned. */
        NumberRanges pathless = NumberRanges.EMPTY;

        private Findings() {}

        private void note(String kind, long volume, FileFlaw flaw) {
            flaws.merge(new Name(kind, volume), flaw, (known, _) -> flaw == FileFlaw.WRONG ? flaw : known);
        }
    }

    private final Packs packs;
    private final Findings findings = new Findings();
    private long openVolume = -1;
    private ImmutableFiles.@Nullable Reader pack;
    private ImmutableFiles.@Nullable Reader proofs;
    private ImmutableFiles.@Nullable Reader manifests;
    private final Set<Long> headless = new HashSet<>();
    private final List<PackSearch> searches;

    /** Whether the files whose heads were read last all end on one block. A crash while they are replaced can leave two branches. */
    private boolean areOfOneBranch;

    private long costBytes;

    PackReader(Packs packs) {
        this.packs = packs;
        searches = List.of(
                new PackSearch(packs::present, this::head, this::mayRead),
                new PackSearch(packs::spare, this::head, this::mayRead));
    }

    /** Returns what the packs have of the batch. It was ordered at most a batch lifetime before its expiry, if at all. */
    public List<Piece> find(BatchKey key) {
        for (PackSearch search : searches) {
            PackHead head = search.firstEndingFrom(key.expiryMillis() - packs.lifetimeMillis);
            while (head != null && head.first().timeMillis() <= key.expiryMillis()) {
                List<Piece> pieces = findIn(head, key);
                if (!pieces.isEmpty()) {
                    return pieces;
                }
                head = search.nextHead(head.volume() + 1, Long.MAX_VALUE);
            }
        }
        return List.of();
    }

    /**
     * Returns what the pack has in that place, as this seat's piece with no path. Nothing is checked but the file's checksums. A
     * peer names the place, so a failure is not noted as a flaw.
     */
    public Optional<Piece> unprovenAt(PackPlace place, Hash batch) {
        costBytes += OPEN_COST_BYTES + place.length();
        try (ImmutableFiles.Reader file = packs.files.open(new Name(Packs.PACK, place.volume()))) {
            return Optional.ofNullable(file == null ? null : file.read(place.offset(), place.length()))
                    .map(data -> new Piece(packs.code.pieceOf(packs.seat, batch), Bytes.wrap(data), MerklePath.EMPTY));
        }
    }

    /** Returns this seat's shard of the stripe that a peer asks for. Nothing is checked but the files' checksums. */
    public Optional<Shard> shard(StorageMessage.ShardRequest request) {
        long volume = packs.volumes.of(request.height());
        PackHead head = packs.present().contains(volume) || packs.spare().contains(volume) ? head(volume) : null;
        long shardStart = 0;
        for (int number = 0; head != null && number < head.stripes().size(); number++) {
            PackHead.StripeEntry stripe = head.stripes().get(number);
            if (stripe.firstHeight() <= request.height()) {
                open(volume);
                StripeManifest manifest = manifest(head, number);
                if (pack == null || (manifest == null && !request.evenWithoutManifest())) {
                    break;
                }
                byte[] data = pack.read(
                        shardStart,
                        request.blocksOnly()
                                ? Math.ceilDiv(stripe.blocksBytes(), packs.code.piecesNeeded())
                                : stripe.shardBytes());
                if (data == null) {
                    findings.note(Packs.PACK, volume, FileFlaw.DAMAGED);
                }
                return Optional.ofNullable(data).map(sound -> new Shard(manifest, Bytes.wrap(sound)));
            }
            shardStart += stripe.shardBytes();
        }
        return Optional.empty();
    }

    /** What the reads so far have cost, beyond the bytes of their pieces. */
    public long costBytes() {
        return costBytes;
    }

    public Findings findings() {
        return findings;
    }

    @Override
    public void close() {
        Stream.of(Optional.ofNullable(pack), Optional.ofNullable(proofs), Optional.ofNullable(manifests))
                .flatMap(Optional::stream)
                .forEach(ImmutableFiles.Reader::close);
        pack = null;
        proofs = null;
        manifests = null;
        openVolume = -1;
    }

    List<Piece> findIn(PackHead head, BatchKey key) {
        long shardStart = 0;
        long proofsStart = 0;
        for (int number = 0; number < head.stripes().size(); number++) {
            PackHead.StripeEntry stripe = head.stripes().get(number);
            if (key.expiryMillis() >= stripe.leastExpiryMillis() && key.expiryMillis() <= stripe.mostExpiryMillis()) {
                List<Piece> proven = findIn(head, stripe, shardStart, proofsStart, key);
                List<Piece> pieces = proven.isEmpty() ? findOdd(head, number, key) : proven;
                if (!pieces.isEmpty()) {
                    return pieces;
                }
            }
            shardStart += stripe.shardBytes();
            proofsStart += stripe.proofsBytes();
        }
        return List.of();
    }

    /** Returns whatever is sound of the pack where the stripe's pieces belong, by the blocks' layout alone. Nothing is checked. */
    Map<BatchHeader, PieceSource.Unproven> unprovenIn(PackHead head, Stripe stripe) {
        open(head.volume());
        long shardEnd = 0;
        for (PackHead.StripeEntry entry : head.stripes()) {
            shardEnd += entry.shardBytes();
            if (pack != null && entry.firstHeight() == stripe.first().height()) {
                return StripeFiles.unproven(pack, head.volume(), shardEnd, stripe, packs.code);
            }
        }
        return Map.of();
    }

    /** Returns null unless one of the volume's files has a sound head, and that begins with a block which has not been given up. */
    @Nullable
    PackHead head(long volume) {
        PackHead head = packs.cached(volume);
        if (head == null && !headless.contains(volume)) {
            head = readHead(volume);
        }
        if (head != null && packs.isGivenUp(head.first())) {
            findings.givenUp = findings.givenUp.plus(NumberRanges.of(volume));
            return null;
        }
        return head;
    }

    /** Returns the volume's head as the files have it now, if all that can be read end on this block. */
    Optional<PackHead> headEndingOn(long volume, Hash lastBlock) {
        packs.forget(volume);
        return Optional.ofNullable(readHead(volume))
                .filter(head -> areOfOneBranch && head.last().digest().equals(lastBlock));
    }

    /** Notes what is amiss with the heads that the files have now. */
    void checkHeads(long volume) {
        packs.forget(volume);
        var _ = readHead(volume);
    }

    private List<Piece> findIn(
            PackHead head, PackHead.StripeEntry stripe, long shardStart, long proofsStart, BatchKey key) {
        open(head.volume());
        try {
            if (pack != null && proofs != null) {
                return new StripeFiles(pack, shardStart, proofs, proofsStart, stripe.batches())
                        .find(key, packs.code, packs.seat);
            } else if (pack != null && packs.isGivenUp(head.last())) {
                findings.pathless = findings.pathless.plus(NumberRanges.of(head.volume()));
            }
        } catch (StripeFiles.DamagedPartException _) {
            findings.note(Packs.PACK, head.volume(), FileFlaw.DAMAGED);
        } catch (MalformedException _) {
            noteWrong(Packs.PACK, head);
        }
        return List.of();
    }

    private List<Piece> findOdd(PackHead head, int stripe, BatchKey key) {
        return inManifests(
                        head,
                        file -> ManifestPlace.of(file, head, stripe).oddIn(file).find(key, packs.code, packs.seat))
                .orElse(List.of());
    }

    private @Nullable StripeManifest manifest(PackHead head, int stripe) {
        return inManifests(head, file -> ManifestPlace.of(file, head, stripe).manifestIn(file))
                .orElse(null);
    }

    /** The head's volume must be open. */
    private <T> Optional<T> inManifests(PackHead head, Function<ImmutableFiles.Reader, T> read) {
        try {
            return Optional.ofNullable(manifests).map(read);
        } catch (StripeFiles.DamagedPartException _) {
            findings.note(Packs.MANIFESTS, head.volume(), FileFlaw.DAMAGED);
        } catch (MalformedException _) {
            noteWrong(Packs.MANIFESTS, head);
        }
        return Optional.empty();
    }

    /** The files are not wrong if they have been replaced since that head was read, or if only some of them have. */
    private void noteWrong(String kind, PackHead head) {
        if (head.equals(readHead(head.volume())) && areOfOneBranch) {
            findings.note(kind, head.volume(), FileFlaw.WRONG);
        }
    }

    private @Nullable PackHead readHead(long volume) {
        open(volume);
        areOfOneBranch = true;
        PackHead found = null;
        // The proofs are replaced first, so their head prevails.
        for (String kind : List.of(Packs.MANIFESTS, Packs.PACK, Packs.PROOFS)) {
            ImmutableFiles.Reader file =
                    kind.equals(Packs.PACK) ? pack : kind.equals(Packs.PROOFS) ? proofs : manifests;
            try {
                PackHead head = file == null ? null : packs.headIn(file, volume);
                if (head != null) {
                    packs.remember(head);
                    areOfOneBranch &= found == null || found.last().equals(head.last());
                    found = head;
                } else if (file != null) {
                    findings.note(kind, volume, FileFlaw.DAMAGED);
                }
            } catch (MalformedException _) {
                findings.note(kind, volume, FileFlaw.WRONG);
            }
        }
        if (found == null) {
            headless.add(volume);
        }
        return found;
    }

    private void open(long volume) {
        if (volume == openVolume) {
            return;
        }
        close();
        if (mayRead()) {
            costBytes += 2 * OPEN_COST_BYTES;
            openVolume = volume;
            pack = packs.files.open(new Name(Packs.PACK, volume));
            proofs = packs.files.open(new Name(Packs.PROOFS, volume));
            if (packs.haveManifests()) {
                costBytes += OPEN_COST_BYTES;
                manifests = packs.files.open(new Name(Packs.MANIFESTS, volume));
            }
            if (pack == null) {
                findings.note(Packs.PACK, volume, FileFlaw.MISSING);
            }
            if (proofs == null) {
                findings.note(Packs.PROOFS, volume, FileFlaw.MISSING);
            }
        }
    }

    private boolean mayRead() {
        return costBytes < MAX_COST_BYTES;
    }
}
