package granary.execution.index;

import granary.execution.index.store.IndexTable;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A set of heights, as rising spans that do not touch. Each snapshot leaves one hole, so there are few. */
public record HeightRanges(List<Span> spans) implements Encodable {
    public static final HeightRanges NONE = new HeightRanges(List.of());

    public record Span(long first, long last) {}

    public HeightRanges {
        spans = List.copyOf(spans);
        long last = -1;
        for (Span span : spans) {
            MalformedException.require(
                    span.first - 1 > last && span.first > 0 && span.last >= span.first, "spans are out of order");
            last = span.last;
        }
    }

    static HeightRanges storedAt(Disk disk, IndexTable table) {
        byte[] stored = disk.get(table.key());
        return stored == null ? NONE : UnreadableDataException.decodeStored(stored, HeightRanges::read);
    }

    static HeightRanges read(LayoutReader in) {
        return new HeightRanges(in.each(in.i32(), each -> new Span(each.i64(), each.i64())));
    }

    public boolean has(long height) {
        return around(height).isPresent();
    }

    public HeightRanges with(long height) {
        if (has(height)) {
            return this;
        }
        var joined = new Span(
                around(height - 1).map(Span::first).orElse(height),
                around(height + 1).map(Span::last).orElse(height));
        var all = new ArrayList<Span>(spans.size() + 1);
        spans.stream().filter(span -> span.last < joined.first).forEach(all::add);
        all.add(joined);
        spans.stream().filter(span -> span.first > joined.last).forEach(all::add);
        return new HeightRanges(all);
    }

    HeightRanges without(long first, long last) {
        return new HeightRanges(spans.stream()
                .flatMap(span -> Stream.of(
                        new Span(span.first, Math.min(span.last, first - 1)),
                        new Span(Math.max(span.first, last + 1), span.last)))
                .filter(span -> span.first <= span.last)
                .toList());
    }

    /**
     * Returns the heights that are in this set and not in the other, in rising order. It takes time only for those, and
     * for each span.
     */
    LongStream without(HeightRanges other) {
        return spans.stream()
                .flatMapToLong(span -> LongStream.iterate(
                        other.lowestMissing(span.first),
                        height -> height <= span.last,
                        height -> other.lowestMissing(height + 1)));
    }

    /** Returns the lowest missing height at or above this one. */
    private long lowestMissing(long from) {
        return around(from).map(span -> span.last + 1).orElse(from);
    }

    /** Returns the highest missing height at or below this one, or 0. */
    public long highestMissing(long through) {
        return around(through).map(span -> span.first - 1).orElse(through);
    }

    /** Returns the highest height in the set, or 0. */
    public long top() {
        return spans.isEmpty() ? 0 : spans.getLast().last;
    }

    /** Counts the heights that are missing below the top. */
    public long missing() {
        return top()
                - spans.stream().mapToLong(span -> span.last - span.first + 1).sum();
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(spans.size());
        spans.forEach(span -> out.i64(span.first).i64(span.last));
    }

    private Optional<Span> around(long height) {
        return spans.stream()
                .filter(span -> span.first <= height && height <= span.last)
                .findFirst();
    }
}
