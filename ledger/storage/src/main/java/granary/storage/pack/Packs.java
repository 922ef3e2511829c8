package granary.storage.pack;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Volumes;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.NodeIdentity;
import granary.protocol.stripe.StripeReader;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** One seat's packs, proof files and manifests, and a cache of their heads. Tasks share it, and each reads through its own {@link PackReader}. */
public final class Packs {
    public static final String PACK = "packs";
    public static final String PROOFS = "proofs";
    public static final String MANIFESTS = "manifests";

    /** The heads of packs that are kept in memory have at most so many stripes in all, counting four more for each head. */
    private static final int CACHED_STRIPES = 8192;

    final ImmutableFiles files;
    final BatchCode code;
    final Hash network;
    final int seat;
    final long lifetimeMillis;
    final Volumes volumes;

    private final LinkedHashMap<Long, PackHead> heads = new LinkedHashMap<>(16, 1, true);
    private int cachedStripes;
    private volatile NumberRanges present = NumberRanges.EMPTY;
    private volatile NumberRanges spare = NumberRanges.EMPTY;
    private volatile Epoch epoch;
    private volatile boolean haveManifests;

    public Packs(NodeIdentity identity, ImmutableFiles files) {
        this.files = files;
        epoch = identity.epoch();
        code = identity.verifier().batches().code();
        network = identity.epoch().network();
        seat = identity.self().index();
        lifetimeMillis = identity.epoch().timing().batchLifetimeMillis();
        volumes = identity.genesis().volumes();
        // The files may have outlived the node's knowledge of the charters.
        haveManifests = StripeReader.prunableAfterMillis(identity.epoch()).isPresent()
                || files.last(MANIFESTS).isPresent();
    }

    /** The caller is a task, and closes the reader before it ends. */
    public PackReader reader() {
        return new PackReader(this);
    }

    public boolean isOwn(Piece piece, Hash batch) {
        return piece.index() == code.pieceOf(seat, batch);
    }

    /** Whether every volume must have manifests, as it must from the first charter that prunes. */
    boolean haveManifests() {
        return haveManifests;
    }

    void requireManifests() {
        haveManifests = true;
    }

    /** The volumes that have a pack, sound or not, as far as is known. */
    NumberRanges present() {
        return present;
    }

    /**
     * The other volumes that have a pack on this disk. Such a pack counts for nothing, but it is served: a reader checks what it gets, and
     * nobody else may have it.
     */
    NumberRanges spare() {
        return spare;
    }

    void setServed(NumberRanges presentVolumes, NumberRanges spareVolumes) {
        spare = spare.plus(spareVolumes);
        present = presentVolumes;
        spare = spareVolumes;
    }

    /** Lists the packs of the volumes that are not among these. */
    NumberRanges foundBeside(NumberRanges known) {
        NumberRanges others =
                NumberRanges.of(0, files.last(PACK).orElse(-1) + 1).minus(known);
        NumberRanges found = NumberRanges.EMPTY;
        for (long from = others.ceiling(0); from < Long.MAX_VALUE; from = others.ceiling(others.lastOfRun(from) + 1)) {
            for (long volume : files.numbers(PACK, from, others.lastOfRun(from) + 1)) {
                found = found.plus(NumberRanges.of(volume));
            }
        }
        return found;
    }

    public void enter(Epoch next) {
        epoch = next;
    }

    /** Whether the block lies beyond the end of its epoch, as one does that a recovery gave up. */
    boolean isGivenUp(BlockHeader block) {
        Epoch known = epoch;
        return known.knows(block.epoch())
                && !block.isOpening()
                && !known.isWithin(block.epoch(), block.height(), block.timeMillis());
    }

    /** Returns null if the head is damaged, and throws a {@link MalformedException} if the file is not this seat's of that volume. */
    @Nullable
    PackHead headIn(ImmutableFiles.Reader file, long volume) {
        return headIn(file, network, seat, volume);
    }

    /** Returns false only if the file has a sound end, and is not that seat's of that volume. */
    static boolean isOf(ImmutableFiles.Reader file, Hash network, int seat, long volume) {
        try {
            var _ = headIn(file, network, seat, volume);
            return true;
        } catch (MalformedException _) {
            return false;
        }
    }

    private static @Nullable PackHead headIn(ImmutableFiles.Reader file, Hash network, int seat, long volume) {
        PackHead head = PackHead.endOf(file);
        MalformedException.require(
                head == null || (head.network().equals(network) && head.seat() == seat && head.volume() == volume),
                "the file is of another network, seat or volume");
        return head;
    }

    synchronized @Nullable PackHead cached(long volume) {
        return heads.get(volume);
    }

    synchronized void remember(PackHead head) {
        forget(head.volume());
        heads.put(head.volume(), head);
        cachedStripes += weightOf(head);
        while (cachedStripes > CACHED_STRIPES && heads.size() > 1) {
            forget(heads.firstEntry().getKey());
        }
    }

    synchronized void forget(long volume) {
        PackHead head = heads.remove(volume);
        cachedStripes -= head == null ? 0 : weightOf(head);
    }

    private static int weightOf(PackHead head) {
        return 4 + head.stripes().size();
    }
}
