package granary.execution.archive;

import static java.util.Objects.requireNonNull;

import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.ResultTree;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Timing;
import granary.protocol.genesis.Volumes;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.protocol.rows.ClosedRows;
import granary.protocol.rows.LostHeights;
import granary.protocol.rows.LostRowsException;
import granary.protocol.rows.RowCheck;
import granary.protocol.rows.RowLayout;
import granary.protocol.rows.VolumeLayout;
import granary.protocol.state.BlockRecord;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The closed volumes of the archive. A file has their blocks' records and results, and the subtrees of history that they complete. */
public final class ClosedResults implements ClosedRows {
    public static final String KIND = "results";

    private final Archive archive;
    private final VolumeLayout layout;
    private final Volumes volumes;
    private final Timing timing;

    public ClosedResults(Genesis genesis, Archive archive) {
        this.archive = archive;
        layout = layout(genesis);
        volumes = genesis.volumes();
        timing = genesis.timing();
    }

    public static VolumeLayout layout(Genesis genesis) {
        List<Integer> tables =
                List.of(ArchiveTable.RECORD.tag(), ArchiveTable.RESULTS.tag(), ArchiveTable.SUBTREE.tag());
        return new VolumeLayout(KIND, genesis.network(), tables, genesis.volumes(), false);
    }

    @Override
    public RowLayout layout() {
        return layout;
    }

    /** No block under the checkpoint runs again, and only confirmed blocks have run. */
    @Override
    public long closedBelow() {
        return volumes.closedAt(archive.checkpointHeight());
    }

    @Override
    public boolean holds(long volume) {
        return volume < closedBelow()
                && !archive.gaps().touches(volumes.firstHeight(volume), volumes.lastHeight(volume));
    }

    /** A start reads the id window and the record before it. They stay in the database, so that it depends on no file. */
    @Override
    public Predicate<Disk> dueness(long volume) {
        long next = volumes.lastHeight(volume) + 1;
        if (next > archive.checkpointHeight() || archive.gaps().touches(next, next)) {
            boolean belowGap = next <= archive.checkpointHeight();
            return _ -> belowGap;
        }
        long earliestMillis = IdWindow.earliestBlockMillis(timing, archive.checkpointMillis());
        return rows -> LostRowsException.unlessLost(() -> new StoredBlocks(rows).findRecord(next))
                .flatMap(Function.identity())
                .filter(record -> record.timeMillis() >= earliestMillis)
                .isEmpty();
    }

    @Override
    public OptionalLong nextIfNotDue(long volume) {
        return OptionalLong.empty();
    }

    @Override
    public RowCheck check(long volume) {
        return new HistoryWalk(volume);
    }

    /** Appends the records to the history before the volume, and compares every subtree and root with what is stored. */
    private final class HistoryWalk implements RowCheck {
        private final long first;
        private final long last;
        private final LostHeights lost = new LostHeights(volumes);
        private long height;

        /** This is null from a lost record on. */
        private @Nullable HistoryFrontier history;

        /** The lowest known history that includes every lost block, against which they can be fetched. */
        private @Nullable HistoryFrontier overLoss;

        HistoryWalk(long volume) {
            first = volumes.firstHeight(volume);
            last = volumes.lastHeight(volume);
            height = first;
        }

        @Override
        public boolean step(Disk rows, Writes recomputed) {
            var stored = new StoredBlocks(rows);
            if (height == first) {
                history = LostRowsException.indispensable(() -> stored.frontier(first - 1));
            }
            Optional<BlockRecord> record = stored.findRecord(height);
            if (record.isEmpty()) {
                history = null;
                lost.add(height);
            } else {
                checkSubtrees(stored, record.get());
                checkResults(stored, record.get());
            }
            if (++height <= last) {
                return true;
            }
            if (!lost.isEmpty()) {
                overLoss = LongStream.rangeClosed(lost.highest(), last)
                        .mapToObj(stored::findFrontier)
                        .flatMap(Optional::stream)
                        .findFirst()
                        .orElseGet(this::keptHistory);
            } else {
                MalformedException.require(keptHistory().equals(history), "the records are not those of history");
            }
            return false;
        }

        /** These peaks stay in the database, and no repair of a file replaces them. */
        private HistoryFrontier keptHistory() {
            return LostRowsException.indispensable(() -> archive.blocks().frontier(last));
        }

        @Override
        public boolean foundAll() {
            return lost.isEmpty();
        }

        @Override
        public void repair(long damagedFrom) {
            archive.reopen(lost.firstToFetch(damagedFrom), requireNonNull(overLoss));
        }

        /** These peaks also are all that later blocks' proofs need of this volume. */
        @Override
        public Writes onFiled() {
            var writes = new Writes();
            StoredBlocks.putPeaks(writes, requireNonNull(history));
            return writes;
        }

        private void checkSubtrees(StoredBlocks stored, BlockRecord record) {
            HistoryFrontier.Grown grown = history == null ? null : history.append(record);
            history = grown == null ? null : grown.frontier();
            for (int level = 0; level <= Long.numberOfTrailingZeros(height); level++) {
                Optional<Hash> subtree = stored.findSubtree(new HistoryFrontier.Subtree(level, height));
                if (subtree.isEmpty()) {
                    lost.add(height);
                } else if (grown != null) {
                    MalformedException.require(
                            subtree.get().equals(grown.completed().get(level)), "a subtree is not that of the records");
                }
            }
        }

        private void checkResults(StoredBlocks stored, BlockRecord record) {
            stored.findResults(record)
                    .ifPresentOrElse(
                            results -> MalformedException.require(
                                    new ResultTree(results).root().equals(record.resultsRoot()),
                                    "the results are not those of their block"),
                            () -> lost.add(height));
        }
    }
}
