package granary.storage.repair;

import granary.protocol.batch.BatchCode;
import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.volume.BackgroundPace.Tally;
import granary.protocol.volume.DatabaseScrubber;
import granary.protocol.volume.DatabaseScrubber.Checked;
import granary.storage.store.BatchKey;
import granary.storage.store.PieceIndex;
import granary.storage.store.PieceStore;
import granary.storage.store.StorageTable;
import granary.storage.store.StoredPiece;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rereads every piece in the database slowly and checks it against its batch's Merkle root, to find corruption while the other
 * pieces still exist. A pass reads the pieces that the chain has not yet passed, and then all that the {@link PieceIndex}
 * names, so it also finds one that is absent, which is then rebuilt. A piece that passes the store's own checks and fails here may show a bug
 * in this code, so the node stops and keeps its data.
 */
public final class PieceCheck implements DatabaseScrubber.Check {
    /** How much is checked at a time. With one slice a second, a day's 3 GB of pieces takes under two hours. */
    private static final int SLICE_BYTES = 512_000;

    /** The pause between two slices. */
    private static final long SLICE_MILLIS = 1000;
    /** The least that a piece counts towards a slice, which so has at most 64 rows. A small piece costs a lookup, whatever its bytes. */
    private static final int MIN_COST_BYTES = 8000;
    /** The pieces that are read from the disk at a time. */
    private static final int PAGE = 4;
    /** The pause between complete passes, in batch lifetimes. */
    private static final int REST_LIFETIMES = 10;

    /** Where the pieces and the index ended when the pass began. Under load both grow faster than they are read. */
    private record Ends(Bytes pieces, Bytes index) {}

    private final NodeIdentity identity;
    private final Disk disk;
    private final PieceStore pieceStore;
    private final Runnable absent;

    /** Is null between passes. */
    private @Nullable Ends endsOfPass;

    /** @param absent is told that a piece has vanished, and must begin the index afresh */
    public PieceCheck(NodeIdentity identity, Disk disk, PieceStore pieceStore, Runnable absent) {
        this.absent = absent;
        this.identity = identity;
        this.disk = disk;
        this.pieceStore = pieceStore;
    }

    @Override
    public byte[] placeKey() {
        return StorageTable.SCRUBBED.first();
    }

    @Override
    public String metric() {
        return "scrub_passes";
    }

    @Override
    public byte[] firstPlace() {
        return StorageTable.PIECES.key(out -> out.i64(pieceStore.followed().timeMillis()));
    }

    @Override
    public long pauseMillis(byte[] place, boolean followsPass) {
        return followsPass ? REST_LIFETIMES * identity.epoch().timing().batchLifetimeMillis() : SLICE_MILLIS;
    }

    @Override
    public Function<Tally, Checked> sliceFrom(byte[] place) {
        Ends known = endsOfPass;
        return tally -> checkSlice(place, known == null ? presentEnds() : known, tally);
    }

    /** Runs as a task. */
    private Ends presentEnds() {
        return new Ends(endOf(StorageTable.PIECES), endOf(StorageTable.INDEX));
    }

    private Bytes endOf(StorageTable table) {
        Disk.Entry last = disk.last(table.first(), table.end());
        return Bytes.wrap(last == null ? table.first() : last.nextKey());
    }

    /** Runs as a task. */
    private Checked checkSlice(byte[] from, Ends ends, Tally tally) {
        byte[] next = from;
        int bytes = 0;
        while (bytes < SLICE_BYTES && Arrays.compareUnsigned(next, StorageTable.PIECES.end()) < 0) {
            List<Disk.Entry> page = Arrays.compareUnsigned(next, ends.pieces().array()) < 0
                    ? disk.scan(next, ends.pieces().array(), PAGE)
                    : List.of();
            for (Disk.Entry entry : page) {
                bytes += check(StorageTable.decodeKey(entry.key(), BatchKey::read), entry.value());
            }
            next = page.isEmpty() ? PieceIndex.firstKey() : page.getLast().nextKey();
        }
        while (bytes < SLICE_BYTES) {
            PieceIndex.Found found =
                    Arrays.compareUnsigned(next, ends.index().array()) < 0 ? PieceIndex.read(disk, next) : null;
            if (!(found instanceof PieceIndex.Listed listed)) {
                tally.addBytes(bytes);
                return Checked.endOfPass().then(() -> endPass(found != null));
            }
            bytes += listed.stored() == null ? MIN_COST_BYTES : check(listed.batch(), listed.stored());
            next = listed.next().array();
        }
        tally.addBytes(bytes);
        return Checked.upTo(next).then(() -> endsOfPass = ends);
    }

    private void endPass(boolean foundAbsence) {
        endsOfPass = null;
        if (foundAbsence) {
            absent.run();
        }
    }

    /** Returns what the piece counts towards a slice. */
    private int check(BatchKey key, Bytes stored) {
        StoredPiece holding = UnreadableDataException.decodeStored(stored.array(), StoredPiece::read);
        BatchCode code = identity.verifier().batches().code();
        boolean sound = holding.key().equals(key)
                && !holding.pieces().isEmpty()
                && holding.pieces().stream().allMatch(piece -> code.belongs(holding.header(), piece));
        if (!sound) {
            throw new UnreadableDataException("the piece of batch " + key.batch() + " does not match its root");
        }
        return Math.max(stored.length(), MIN_COST_BYTES);
    }
}
