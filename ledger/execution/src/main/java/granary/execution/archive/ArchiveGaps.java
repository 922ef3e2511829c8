package granary.execution.archive;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * All the open gaps of an archive, lowest first. Each snapshot leaves one, and the blocks between two gaps stay held, so
 * that executors which missed different blocks can fill each other's gaps.
 */
public record ArchiveGaps(List<ArchiveGap> open) implements Encodable {
    public ArchiveGaps {
        open = List.copyOf(open);
        long lowest = 0;
        for (ArchiveGap gap : open) {
            MalformedException.require(gap.heldThrough() >= lowest && isOpen(gap), "gaps are empty or out of order");
            lowest = gap.heldFrom() - 1;
        }
    }

    static ArchiveGaps storedOn(Disk disk) {
        byte[] stored = disk.get(ArchiveTable.GAP.key());
        return stored == null
                ? new ArchiveGaps(List.of())
                : UnreadableDataException.decodeStored(stored, ArchiveGaps::read);
    }

    private static ArchiveGaps read(LayoutReader in) {
        return new ArchiveGaps(in.each(in.i32(), ArchiveGap::read));
    }

    /** Only results above this gap can be proven, since a path to the latest seal needs all later blocks. */
    public ArchiveGap highest() {
        return open.isEmpty() ? ArchiveGap.NONE : open.getLast();
    }

    public long blocks() {
        return open.stream().mapToLong(ArchiveGap::blocks).sum();
    }

    /** Counts only the blocks above that height. */
    public long blocksAbove(long height) {
        return height == 0 ? blocks() : without(1, height).blocks();
    }

    public boolean touches(long first, long last) {
        return open.stream().anyMatch(gap -> gap.touches(first, last));
    }

    /** The gap takes the place of whatever it overlaps. */
    ArchiveGaps with(ArchiveGap gap) {
        List<ArchiveGap> others = isOpen(gap) ? without(gap.heldThrough() + 1, gap.heldFrom() - 1).open : open;
        return new ArchiveGaps(Stream.concat(others.stream(), Stream.of(gap))
                .filter(ArchiveGaps::isOpen)
                .sorted(Comparator.comparingLong(ArchiveGap::heldThrough))
                .toList());
    }

    ArchiveGaps without(long first, long last) {
        return new ArchiveGaps(open.stream()
                .flatMap(gap -> Stream.of(
                        new ArchiveGap(gap.heldThrough(), Math.min(gap.heldFrom(), first)),
                        new ArchiveGap(Math.max(gap.heldThrough(), last), gap.heldFrom())))
                .filter(ArchiveGaps::isOpen)
                .toList());
    }

    private static boolean isOpen(ArchiveGap gap) {
        return gap.heldFrom() > gap.heldThrough() && !gap.isClosed();
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(open.size()).each(open);
    }
}
