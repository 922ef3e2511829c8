package granary.execution.index.store;

/** Names one page of one block's entries. */
public record PageAddress(long height, int number) {
    static PageAddress ofEntry(long height, int index) {
        return new PageAddress(height, index / EntrySlice.PAGE_ENTRIES);
    }

    public boolean isBefore(PageAddress other) {
        return height != other.height ? height < other.height : number < other.number;
    }
}
