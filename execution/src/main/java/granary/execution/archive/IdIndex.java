package granary.execution.archive;

import granary.execution.ledger.PackedResults;
import granary.execution.ledger.Place;
import granary.execution.ledger.Scatter;
import granary.execution.ledger.Trace;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Writer;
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
 * Finds the result of a transaction whose id the window has forgotten. Tasks may use it.
 *
 * <p>An item is twelve bytes: a fingerprint and a place. Items are packed into runs, one for each bin and checkpoint, and
 * a bin is a second of id time cut 64 ways by a hash that members cannot aim. An item is only a hint that is checked
 * against the stored result, so repeated items and colliding fingerprints do no harm.
 */
public final class IdIndex {
    private static final long BIN_MILLIS = 1024;
    private static final int SHARD_BITS = 6;
    private static final int RUNS_PER_SCAN = 64;

    private final Timing timing;
    private final Scatter scatter;

    IdIndex(Timing timing, long seed) {
        this.timing = timing;
        scatter = new Scatter(seed);
    }

    /** Indexes all the results of some consecutive blocks. */
    public void put(Writes writes, List<PackedResults> consecutive) {
        var runs = new Runs();
        for (PackedResults results : consecutive) {
            results.forEach((result, place) -> {
                // As in the window: many strangers' bodies under one id must not share a fingerprint.
                long hash = result.outcome().usesId() ? scatter.ofId(result.key()) : scatter.ofBody(result.key());
                runs.of(bin(result.key(), hash)).i32((int) hash).i64(place.pack());
            });
        }
        runs.byBin.forEach((bin, run) -> writes.put(
                Table.INDEX.key(
                        bin,
                        consecutive.getFirst().height(),
                        consecutive.getLast().height()),
                run.toArray()));
    }

    /**
     * What ran under an id that closed before a checkpoint at or below {@code ranHeight}. Empty if we cannot say, because
     * a part of its window lies in the gap.
     */
    public Optional<Trace> trace(ArchiveReader reader, TransactionKey key, Gap gap, long ranHeight) {
        var candidates = new TreeSet<Long>();
        collect(reader.disk(), key, scatter.ofId(key), candidates);
        collect(reader.disk(), key, scatter.ofBody(key), candidates);
        Trace trace = Trace.NONE;
        for (long packed : candidates) {
            Place place = Place.unpack(packed);
            if (place.height() <= ranHeight && gap.endsBefore(place.height())) {
                Result result = resultAt(reader, place);
                if (result.key().equals(key)) {
                    return Optional.of(new Trace.Ran(place));
                }
                if (result.key().sharesIdWith(key) && result.outcome().usesId()) {
                    trace = new Trace.IdUsed(place);
                }
            }
        }
        boolean holdsWholeWindow = gap.isClosed()
                || reader.blocks().record(gap.heldFrom()).timeMillis()
                        <= key.id().opensMillis(timing);
        return holdsWholeWindow ? Optional.of(trace) : Optional.empty();
    }

    private static Result resultAt(ArchiveReader reader, Place place) {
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
        byte[] from = Table.INDEX.key(bin);
        List<Disk.Entry> runs;
        do {
            runs = disk.scan(from, Table.INDEX.key(bin + 1), RUNS_PER_SCAN);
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

    /** Runs as they are being filled. Results come nearly in the order of their ids, so few need the map. */
    private static final class Runs {
        private static final int REMEMBERED = 4 << SHARD_BITS;

        private final SortedMap<Long, Writer> byBin = new TreeMap<>();
        private final long[] latestBins = new long[REMEMBERED];
        private final Writer[] latestRuns = new Writer[REMEMBERED];

        Writer of(long bin) {
            int slot = (int) bin & (REMEMBERED - 1);
            if (latestRuns[slot] == null || latestBins[slot] != bin) {
                latestBins[slot] = bin;
                latestRuns[slot] = byBin.computeIfAbsent(bin, _ -> new Writer());
            }
            return latestRuns[slot];
        }
    }
}
