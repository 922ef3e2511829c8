package granary.execution.archive;

import granary.execution.ledger.history.PackedResults;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Timing;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Writes;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.ClosedRows;
import granary.protocol.rows.RowCheck;
import granary.protocol.rows.RowLayout;
import granary.protocol.state.BlockRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The part of the id index whose ids can no longer run. A file has as many spans of id time as a volume has blocks. The index
 * depends on this node's secret seed, so a damaged file is computed again from the node's own results.
 */
public final class ClosedIds implements ClosedRows {
    public static final String KIND = "ids";

    private record Layout(Hash label, long firstBin, long binsPerFile) implements RowLayout {
        @Override
        public String kind() {
            return KIND;
        }

        @Override
        public List<Integer> tables() {
            return List.of(ArchiveTable.INDEX.tag());
        }

        @Override
        public long numberOf(byte[] key) {
            return (Math.max(firstBin, RowLayout.numberIn(key, 0)) - firstBin) / binsPerFile;
        }

        @Override
        public byte[] firstKey(int table, long number) {
            return ArchiveTable.INDEX.key(firstBinOf(number));
        }

        /** The first file also has the ids from just before genesis. */
        long firstBinOf(long number) {
            return number == 0 ? 0 : firstBin + number * binsPerFile;
        }
    }

    private final Archive archive;
    private final Timing timing;
    private final Layout layout;

    /** The blocks that were held when the latest file's dueness was asked for. Tasks read it. */
    private volatile ClosedChain.Span held = new ClosedChain.Span(1, 0);

    /** How often the archive had gone back to fetching excused blocks by then. */
    private int refills;

    public ClosedIds(Genesis genesis, Archive archive) {
        this.archive = archive;
        timing = genesis.timing();
        layout = new Layout(
                labelOf(genesis.network(), archive.index().seed()),
                IdIndex.firstBinAt(genesis.createdMillis()),
                (long) genesis.volumes().blocks() * IdIndex.BINS_PER_SPAN);
    }

    static Hash labelOf(Hash network, long seed) {
        return HashDomain.LEAF.hash(out -> out.put(network).i64(seed));
    }

    @Override
    public RowLayout layout() {
        return layout;
    }

    /** Runs that are computed again have other keys, so they would not replace damaged ones in the database. */
    @Override
    public long closedBelow() {
        return 0;
    }

    @Override
    public boolean hasClosedRows() {
        return holds(0);
    }

    @Override
    public boolean holds(long number) {
        return endMillis(number) <= archive.checkpointMillis();
    }

    /** Every block in which one of the file's ids could run must be above the gaps, or in the one that stays unfilled. */
    @Override
    public Predicate<Disk> dueness(long number) {
        long heldFrom = archive.gap().heldFrom();
        held = new ClosedChain.Span(heldFrom, archive.checkpointHeight());
        refills = archive.refills();
        boolean lacksNoOther = archive.gap().heldThrough() == 0 && !archive.lacksResults();
        return rows -> lacksNoOther
                || new StoredBlocks(rows)
                        .findRecord(heldFrom)
                        .filter(record -> record.timeMillis() <= startMillis(number))
                        .isPresent();
    }

    @Override
    public RowCheck check(long number) {
        return new RowCheck() {
            @Override
            public boolean step(Disk rows, Writes recomputed) {
                return false;
            }

            // A backfill may have added rows since they were copied.
            @Override
            public boolean stillHolds() {
                return refills == archive.refills();
            }
        };
    }

    /** Returns the first file with an id that could run at that time or later. */
    public Name firstFileNeededFrom(long timeMillis) {
        long bin = IdIndex.firstBinAt(Math.max(0, timeMillis - timing.idWindowMillis()));
        return layout.nameOf(layout.numberOf(ArchiveTable.INDEX.key(bin)));
    }

    @Override
    public RowCheck examination(long number) {
        return new Reindexing(number, held);
    }

    @Override
    public boolean adoptsFiles() {
        return false;
    }

    private long startMillis(long number) {
        return IdIndex.firstMillisOf(layout.firstBinOf(number)) - timing.idSkewMillis();
    }

    private long endMillis(long number) {
        return IdIndex.firstMillisOf(layout.firstBinOf(number + 1)) + timing.idWindowMillis();
    }

    /** Indexes again all the blocks in which the file's ids could run. */
    private final class Reindexing implements RowCheck {
        /** The results that are indexed together when a file of the id index is computed again. A block counts as one more. */
        private static final int RESULTS_PER_STEP = 1 << 15;

        private final long number;
        private final ClosedChain.Span blocks;
        private long next;

        Reindexing(long number, ClosedChain.Span blocks) {
            this.number = number;
            this.blocks = blocks;
        }

        @Override
        public boolean step(Disk rows, Writes recomputed) {
            var stored = new StoredBlocks(rows);
            next = next == 0 ? firstHeight(stored) : next;
            var group = new ArrayList<PackedResults>();
            for (int count = 0; count < RESULTS_PER_STEP && next <= blocks.last(); next++) {
                BlockRecord record = stored.record(next);
                if (record.timeMillis() > endMillis(number)) {
                    break;
                }
                group.add(stored.results(record));
                count += 1 + record.results();
            }
            var runs = new Writes();
            archive.index().put(runs, group);
            for (Writes.Change run : runs.changes()) {
                if (run instanceof Writes.Put(Bytes key, Bytes value) && layout.numberOf(key.array()) == number) {
                    recomputed.put(key.array(), value.array());
                }
            }
            return !group.isEmpty();
        }

        private long firstHeight(StoredBlocks stored) {
            long low = blocks.first();
            long high = blocks.last();
            while (low < high) {
                long middle = (low + high) / 2;
                if (stored.record(middle).timeMillis() < startMillis(number)) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }
}
