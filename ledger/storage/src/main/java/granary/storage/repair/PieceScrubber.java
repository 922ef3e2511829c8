package granary.storage.repair;

import granary.protocol.batch.BatchCode;
import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.storage.store.BatchKey;
import granary.storage.store.PieceIndex;
import granary.storage.store.PieceStore;
import granary.storage.store.StorageTable;
import granary.storage.store.StoredPiece;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rereads every piece in the database slowly and checks it against its batch's Merkle root, to find corruption while the other
 * pieces still exist. A pass reads the pieces that the chain has not yet passed, and then all that the {@link PieceIndex}
 * names, so it also finds one that is absent, which is then rebuilt. A piece that passes the store's own checks and fails here may show a bug
 * in this code, so the node stops and keeps its data.
 */
public final class PieceScrubber {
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

    private sealed interface Slice {}

    /** Where the pieces and the index ended when the pass began. Under load both grow faster than they are read. */
    private record Ends(Bytes pieces, Bytes index) {}

    private record GoOn(Bytes from, Ends ends) implements Slice {}

    private record EndOfPass(boolean foundAbsence) implements Slice {}

    private final NodeIdentity identity;
    private final Host host;
    private final Disk disk;
    private final PieceStore pieceStore;
    private final Runnable absent;

    /** @param absent is told that a piece has vanished, and must begin the index afresh */
    public PieceScrubber(NodeIdentity identity, Host host, Disk disk, PieceStore pieceStore, Runnable absent) {
        this.absent = absent;
        this.identity = identity;
        this.host = host;
        this.disk = disk;
        this.pieceStore = pieceStore;
    }

    /** Resumes where the last incarnation stopped, or a node that restarts often would never reach its newer pieces. */
    public void start() {
        byte[] stored = disk.get(StorageTable.SCRUBBED.first());
        scrubAfter(SLICE_MILLIS, stored == null ? startOfPass() : stored, null);
    }

    private byte[] startOfPass() {
        return StorageTable.PIECES.key(out -> out.i64(pieceStore.followed().timeMillis()));
    }

    private void scrubAfter(long delayMillis, byte[] from, @Nullable Ends ends) {
        host.clock()
                .after(
                        delayMillis,
                        () -> host.workers()
                                .runInBackground(
                                        () -> checkSlice(from, ends == null ? presentEnds() : ends), this::onChecked));
    }

    private void onChecked(Slice slice) {
        if (slice instanceof EndOfPass(boolean foundAbsence) && foundAbsence) {
            absent.run();
        }
        byte[] next = slice instanceof GoOn more ? more.from().array() : startOfPass();
        long restMillis = REST_LIFETIMES * identity.epoch().timing().batchLifetimeMillis();
        if (slice instanceof EndOfPass) {
            host.monitor().count("scrub_passes", 1);
        }
        disk.write(
                new Writes().put(StorageTable.SCRUBBED.first(), next),
                () -> scrubAfter(
                        slice instanceof EndOfPass ? restMillis : SLICE_MILLIS,
                        next,
                        slice instanceof GoOn more ? more.ends() : null));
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
    private Slice checkSlice(byte[] from, Ends ends) {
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
                return new EndOfPass(found != null);
            }
            bytes += listed.stored() == null ? MIN_COST_BYTES : check(listed.batch(), listed.stored());
            next = listed.next().array();
        }
        return new GoOn(Bytes.wrap(next), ends);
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
