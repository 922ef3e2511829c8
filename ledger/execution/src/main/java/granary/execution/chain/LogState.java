package granary.execution.chain;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import java.util.List;
import java.util.Optional;

/**
 * The record that every sync of the block log writes.
 *
 * @param tip the last block that may have been echoed. Blocks above it are dropped at a start
 * @param confirmedHeight the log's block at this height is known to be confirmed
 */
public record LogState(BlockHeader tip, long confirmedHeight, LogGap gap, Standing standing) implements Encodable {
    /** What the log can say of the echoes that its node has sent. The order is part of the layout. */
    public enum Standing {
        /** It remembers them all. */
        INTACT,
        /** It began at the checkpoint of a release that kept no log, and has yet to catch up and fetch the older chain. */
        UPGRADED,
        /** The disk was lost or is an older copy, so the node may have forgotten some, and counts as faulty. */
        LOST
    }

    public static Optional<LogState> storedOn(Disk disk) {
        return Optional.ofNullable(disk.get(LogTable.STATE.key()))
                .map(stored -> UnreadableDataException.decodeStored(stored, LogState::read));
    }

    /** Begins a log at a block that the ledger has finished, which is block 0 on an empty disk. */
    static LogState beginningAt(BlockHeader finished, Standing standing) {
        long height = finished.height();
        return new LogState(
                finished, height, height == 0 ? LogGap.NONE : new LogGap(1, height, finished.digest()), standing);
    }

    private static LogState read(LayoutReader in) {
        BlockHeader tip = BlockHeader.read(in);
        long confirmedHeight = in.i64();
        LogGap gap = LogGap.read(in);
        int standing = in.u8();
        MalformedException.require(standing < Standing.values().length, "unknown standing of a block log");
        return new LogState(tip, confirmedHeight, gap, Standing.values()[standing]);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(tip).i64(confirmedHeight).put(gap).u8(List.of(Standing.values()).indexOf(standing));
    }
}
