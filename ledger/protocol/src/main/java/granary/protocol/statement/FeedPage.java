package granary.protocol.statement;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Entry;
import granary.protocol.state.ProvenEntry;
import granary.protocol.state.Seal;
import java.util.List;
import java.util.Optional;

/**
 * One page of a member's feed: its entries from a cursor on, with a proof of its {@link MemberBook} under the same
 * seal. The book says how many there should be, so a page cannot stop short unnoticed.
 *
 * @param cursor the sequence number of the first entry, which is how many the reader has had already
 */
public record FeedPage(int member, long cursor, List<BlockEntries> blocks, RecordProof book) implements Encodable {
    /** A page has exactly this many entries, unless it reaches the last. */
    public static final int FULL = 1024;

    public FeedPage {
        blocks = List.copyOf(blocks);
        MalformedException.require(cursor >= 0, "a cursor is not negative");
        MalformedException.require(book.key().equals(new RecordKey.OfBook(member)), "the book is not the member's");
    }

    public static FeedPage read(LayoutReader in) {
        return new FeedPage(in.u16(), in.i64(), in.each(in.u16(), BlockEntries::read), RecordProof.read(in));
    }

    /** How many entries a page from that cursor has, when the member has had {@code total} in all. */
    public static int length(long cursor, long total) {
        return Math.clamp(total - cursor, 0, FULL);
    }

    public static long totalIn(RecordProof book) {
        return book.record(MemberBook.class).map(MemberBook::entries).orElse(0L);
    }

    public List<Entry> entries() {
        return blocks.stream()
                .flatMap(block -> block.entries().stream())
                .map(ProvenEntry::entry)
                .toList();
    }

    /** The entry at the cursor, with a proof that shows no other. It is empty if the feed is not that long yet. */
    public Optional<EntryProof> first() {
        return blocks.stream()
                .findFirst()
                .map(first -> new EntryProof(first.entries().getFirst(), first.block(), seal()));
    }

    public int size() {
        return blocks.stream().mapToInt(block -> block.entries().size()).sum();
    }

    public long nextCursor() {
        return cursor + size();
    }

    /** How many entries the member had had at the seal. */
    public long total() {
        return totalIn(book);
    }

    public boolean hasMore() {
        return nextCursor() < total();
    }

    public Seal seal() {
        return book.seal();
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(member).i64(cursor).u16(blocks.size()).each(blocks).put(book);
    }
}
