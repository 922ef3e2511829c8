package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;

/**
 * The leaves under one node of the register's Merkle tree: {@code 2^level} of them, starting at
 * {@code index * 2^level}.
 */
public record LeafRange(int level, int index) implements Encodable {
    public static final int MAX_LEVEL = 12;

    /** The largest range is called a page. */
    public static final int PAGE_SIZE = 1 << MAX_LEVEL;

    public LeafRange {
        MalformedException.require(level >= 0 && level <= MAX_LEVEL, "a range has at most 4096 leaves");
        MalformedException.require(index >= 0 && index <= Integer.MAX_VALUE >> level, "no such range of leaves");
    }

    public static LeafRange of(int slot) {
        return new LeafRange(0, slot);
    }

    public static LeafRange page(int index) {
        return new LeafRange(MAX_LEVEL, index);
    }

    public static LeafRange read(LayoutReader in) {
        return new LeafRange(in.u8(), in.i32());
    }

    /** The slot of its first leaf. */
    public int first() {
        return index << level;
    }

    /** How many of its leaves exist in a register with that many leaves. */
    public int size(int leaves) {
        return Math.clamp((long) leaves - first(), 0, 1 << level);
    }

    /** How many ranges of this level it takes to cover that many leaves. */
    public int rangesAtLevel(int leaves) {
        return Math.ceilDiv(leaves, 1 << level);
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(level).i32(index);
    }
}
