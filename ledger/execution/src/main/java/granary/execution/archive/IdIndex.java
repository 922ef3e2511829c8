package granary.execution.archive;

import granary.execution.ledger.dedup.IdStatus;
import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.history.ResultLocation;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Timing;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionKey;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An index on disk from a transaction's id to its result, for ids that have left the id window. Tasks may use it.
 *
 * <p>An item is twelve bytes: a fingerprint and a result's location. Items are packed into runs, one for each bin and
 * checkpoint, and a bin is a second of id time cut 64 ways by a keyed hash that members cannot predict. An item is only
 * a hint that is checked against the stored result, so repeated items and colliding fingerprints do no harm.
 */
public final class IdIndex {
    /** The span of id time in one bin. It is part of the disk format. */
    private static final long BIN_MILLIS = 1024;
    /** The bits of hash that divide each span into bins. They are part of the disk format. */
    private static final int SHARD_BITS = 6;
    /** The runs of a bin that are read from the disk at a time. */
    private static final int RUNS_PER_SCAN = 64;

    /** The bins of one span of id time. */
    static final int BINS_PER_SPAN = 1 << SHARD_BITS;

    private final Timing timing;
    private final long seed;
    private final KeyedHash keyedHash;

    IdIndex(Timing timing, long seed) {
        this.timing = timing;
        this.seed = seed;
        keyedHash = new KeyedHash(seed);
    }

    static long firstBinAt(long idMillis) {
        return (idMillis / BIN_MILLIS) << SHARD_BITS;
    }

    static long firstMillisOf(long bin) {
        return (bin >> SHARD_BITS) * BIN_MILLIS;
    }

    long seed() {
        return seed;
    }

    /** Indexes all the results of some consecutive blocks. */
    public void put(Writes writes, List<PackedResults> consecutive) {
        var runs = new Runs();
        for (PackedResults results : consecutive) {
            results.forEach((result, place) -> {
                // As in the id window, a body that did not use its id is found by its hash, so that many strangers'
                // bodies under one id do not share a fingerprint.
                long hash = result.outcome().usesId() ? keyedHash.ofId(result.key()) : keyedHash.ofBody(result.key());
                runs.of(bin(result.key(), hash)).i32((int) hash).i64(place.pack());
            });
        }
        runs.byBin.forEach((bin, run) -> writes.put(
                ArchiveTable.INDEX.key(
                        bin,
                        consecutive.getFirst().height(),
                        consecutive.getLast().height()),
                run.toArray()));
    }

    /**
     * Returns what ran under an id that closed before a checkpoint at or below {@code ranHeight}. The answer is empty
     * if it is unknown, because a part of the id's window lies in the gap.
     */
    public Optional<IdStatus> statusOf(ArchiveReader reader, TransactionKey key, ArchiveGap gap, long ranHeight) {
        if (!gap.isClosed()
                && reader.blocks().record(gap.heldFrom()).timeMillis()
                        > key.id().closesMillis(timing)) {
            return Optional.empty();
        }
        var candidates = new TreeSet<Long>();
        collect(reader.disk(), key, keyedHash.ofId(key), candidates);
        collect(reader.disk(), key, keyedHash.ofBody(key), candidates);
        IdStatus idStatus = IdStatus.NONE;
        for (long packed : candidates) {
            ResultLocation place = ResultLocation.unpack(packed);
            if (place.height() <= ranHeight && gap.endsBefore(place.height())) {
                Result result = resultAt(reader, place);
                if (result.key().equals(key)) {
                    return Optional.of(new IdStatus.Ran(place));
                }
                if (result.key().sharesIdWith(key) && result.outcome().usesId()) {
                    idStatus = new IdStatus.IdUsed(place);
                }
            }
        }
        boolean holdsWholeWindow = gap.isClosed()
                || reader.blocks().record(gap.heldFrom()).timeMillis()
                        <= key.id().opensMillis(timing);
        return holdsWholeWindow ? Optional.of(idStatus) : Optional.empty();
    }

    private static Result resultAt(ArchiveReader reader, ResultLocation place) {
        PackedResults results = reader.resultsAt(place.height());
        try {
            MalformedException.require(place.position() >= 0 && place.position() < results.count(), "no such position");
            return results.get(place.position());
        } catch (MalformedException e) {
            throw new UnreadableDataException("the id index names a result that cannot be read", e);
        }
    }

    private static void collect(Disk disk, TransactionKey key, long hash, Set<Long> places) {
        long bin = bin(key, hash);
        byte[] from = ArchiveTable.INDEX.key(bin);
        List<Disk.Entry> runs;
        do {
            runs = disk.scan(from, ArchiveTable.INDEX.key(bin + 1), RUNS_PER_SCAN);
            for (Disk.Entry run : runs) {
                if (run.value().length() % (Integer.BYTES + Long.BYTES) != 0) {
                    throw new UnreadableDataException("a run of the id index is cut short");
                }
                for (ByteBuffer items = ByteBuffer.wrap(run.value().array()); items.hasRemaining(); ) {
                    int fingerprint = items.getInt();
                    long place = items.getLong();
                    if (fingerprint == (int) hash) {
                        places.add(place);
                    }
                }
                from = run.nextKey();
            }
        } while (runs.size() == RUNS_PER_SCAN);
    }

    private static long bin(TransactionKey key, long hash) {
        return (key.id().timeMillis() / BIN_MILLIS) << SHARD_BITS | hash >>> (Long.SIZE - SHARD_BITS);
    }

    /** The runs that are being filled. Results come nearly in the order of their ids, so few need the map. */
    private static final class Runs {
        private static final int REMEMBERED = 4 << SHARD_BITS;

        private final SortedMap<Long, LayoutWriter> byBin = new TreeMap<>();
        private final long[] latestBins = new long[REMEMBERED];
        private final LayoutWriter[] latestRuns = new LayoutWriter[REMEMBERED];

        LayoutWriter of(long bin) {
            int slot = (int) bin & (REMEMBERED - 1);
            if (latestRuns[slot] == null || latestBins[slot] != bin) {
                latestBins[slot] = bin;
                latestRuns[slot] = byBin.computeIfAbsent(bin, _ -> new LayoutWriter());
            }
            return latestRuns[slot];
        }
    }
}
