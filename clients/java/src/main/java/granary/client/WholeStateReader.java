package granary.client;

import granary.client.answer.RangeReading;
import granary.client.answer.WholeStateReading;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Seal;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reads a consistent snapshot of the whole register, page by page. Pages that came under an older Merkle root are read
 * again, until one root covers them all.
 */
final class WholeStateReader {
    /**
     * The pages of the register that are read at once. A page is half a megabyte, so only a few are asked for at once.
     */
    private static final int READS_AT_ONCE = 4;

    private final Function<LeafRange, CompletableFuture<RangeReading>> read;
    private final SortedMap<Integer, RangeReading> byPage = new TreeMap<>();

    WholeStateReader(Function<LeafRange, CompletableFuture<RangeReading>> read) {
        this.read = read;
    }

    WholeStateReading take() {
        fetch(List.of(0));
        while (true) {
            Seal newest = Collections.max(byPage.values(), Comparator.comparingLong(RangeReading::height))
                    .seal();
            int pages = LeafRange.page(0).rangesAtLevel(newest.state().records());
            List<Integer> wanted = IntStream.range(0, pages)
                    .filter(page -> !isUnder(page, newest))
                    .boxed()
                    .toList();
            if (wanted.isEmpty()) {
                return new WholeStateReading(
                        newest,
                        byPage.headMap(pages).values().stream()
                                .flatMap(reading -> reading.records().stream())
                                .toList());
            }
            fetch(wanted);
        }
    }

    private boolean isUnder(int page, Seal seal) {
        RangeReading reading = byPage.get(page);
        return reading != null
                && reading.seal().state().registerRoot().equals(seal.state().registerRoot());
    }

    private void fetch(List<Integer> pages) {
        var open = new TreeMap<Integer, CompletableFuture<RangeReading>>();
        for (int page : pages) {
            if (open.size() == READS_AT_ONCE) {
                byPage.put(open.firstKey(), open.pollFirstEntry().getValue().join());
            }
            open.put(page, read.apply(LeafRange.page(page)));
        }
        open.forEach((page, reading) -> byPage.put(page, reading.join()));
    }
}
