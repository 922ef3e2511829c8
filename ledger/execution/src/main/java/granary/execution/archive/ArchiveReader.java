package granary.execution.archive;

import granary.execution.ledger.history.PackedResults;
import granary.protocol.limit.MeteredDisk;
import granary.protocol.port.Disk;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads the archive for one task, and meters the cost so that a peer can be charged. The unit of cost is a byte read
 * from the disk.
 */
public final class ArchiveReader {
    private final MeteredDisk disk;
    private final StoredBlocks blocks;
    private final Map<Long, PackedResults> resultsByHeight = new HashMap<>();
    private long otherCostBytes;

    ArchiveReader(Disk whole) {
        disk = new MeteredDisk(whole);
        blocks = new StoredBlocks(disk);
    }

    public Disk disk() {
        return disk;
    }

    public StoredBlocks blocks() {
        return blocks;
    }

    /** A block's results are read all together, so they are kept for the rest of the task once they have been read. */
    public PackedResults resultsAt(long height) {
        return resultsByHeight.computeIfAbsent(height, _ -> blocks.results(blocks.record(height)));
    }

    /** Adds work other than reading, as the number of bytes that could have been read in the same time. */
    public void charge(long bytes) {
        otherCostBytes += bytes;
    }

    public long costBytes() {
        return disk.costBytes() + otherCostBytes;
    }
}
