package granary.execution.index;

import granary.execution.archive.Archive;
import granary.execution.archive.StoredBlocks;
import granary.execution.index.store.EntrySlice;
import granary.execution.index.store.IndexTable;
import granary.execution.index.store.PageReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Genesis;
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

/** An indexer's entries of closed volumes. The rows that find entries by member and by account stay in the database. */
public final class ClosedEntries implements ClosedRows {
    public static final String KIND = "entries";

    private final VolumeLayout layout;
    private final Volumes volumes;
    private final Archive archive;
    private final EntryIndex index;

    public ClosedEntries(Genesis genesis, Archive archive, EntryIndex index) {
        this.archive = archive;
        this.index = index;
        layout = layout(genesis);
        volumes = genesis.volumes();
    }

    public static VolumeLayout layout(Genesis genesis) {
        return new VolumeLayout(
                KIND,
                genesis.network(),
                List.of((int) IndexTable.SLICE.key()[0], (int) IndexTable.PAGE.key()[0]),
                genesis.volumes(),
                false);
    }

    @Override
    public RowLayout layout() {
        return layout;
    }

    @Override
    public long closedBelow() {
        return volumes.closedAt(archive.checkpointHeight());
    }

    /** The index counts only what it lacks below its top, so a later block must be held too. */
    @Override
    public boolean holds(long volume) {
        long first = volumes.firstHeight(volume);
        long last = volumes.lastHeight(volume);
        return volume < closedBelow()
                && !archive.gaps().touches(first, last)
                && index.held().highestMissing(last) < first
                && index.held().top() > last;
    }

    @Override
    public RowCheck check(long volume) {
        return new SliceWalk(volume);
    }

    private final class SliceWalk implements RowCheck {
        private final LostHeights lost = new LostHeights(volumes);
        private final long last;
        private long height;

        SliceWalk(long volume) {
            height = volumes.firstHeight(volume);
            last = volumes.lastHeight(volume);
        }

        @Override
        public boolean step(Disk rows, Writes recomputed) {
            BlockRecord record = new StoredBlocks(rows).record(height);
            var pages = new PageReader(rows, archive.blocks());
            for (int number = 0; number < EntrySlice.countIn(record); number++) {
                if (pages.hasSlice(record, number)) {
                    pages.slice(height, number)
                            .orElseThrow(() -> new LostRowsException(layout.nameOf(volumes.of(height))))
                            .requireOf(record);
                } else {
                    lost.add(height);
                }
            }
            // Release 0.2.0 could keep the entries of a block that a recovery gave up, at the height of one that has
            // fewer.
            MalformedException.require(!pages.hasPageBeyond(record), "the entries are not those of their block");
            return ++height <= last;
        }

        @Override
        public boolean foundAll() {
            return lost.isEmpty();
        }

        @Override
        public void repair(long damagedFrom) {
            index.lose(lost.firstToFetch(damagedFrom), lost.highest());
        }
    }
}
