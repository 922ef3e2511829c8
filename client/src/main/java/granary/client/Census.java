package granary.client;

import granary.protocol.state.AccountRange;
import granary.protocol.state.Seal;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Reads all accounts range by range, and again those that came under an older root, until one root covers them all. */
final class Census {
    /** A range is a third of a megabyte, so only a few are asked for at once. */
    private static final int READS_AT_ONCE = 4;

    private final Function<AccountRange, CompletableFuture<Reading>> read;
    private final SortedMap<Long, Reading> byRange = new TreeMap<>();

    Census(Function<AccountRange, CompletableFuture<Reading>> read) {
        this.read = read;
    }

    Reading take() {
        fetch(List.of(0L));
        while (true) {
            Seal newest = Collections.max(byRange.values(), Comparator.comparingLong(Reading::height))
                    .seal();
            List<Long> wanted = LongStream.range(
                            0, range(0).rangesAtLevel(newest.state().accounts()))
                    .filter(index -> !isUnder(index, newest))
                    .boxed()
                    .toList();
            if (wanted.isEmpty()) {
                return new Reading(
                        newest,
                        byRange.values().stream()
                                .flatMap(reading -> reading.accounts().stream())
                                .toList());
            }
            fetch(wanted);
        }
    }

    private boolean isUnder(long index, Seal seal) {
        Reading reading = byRange.get(index);
        return reading != null
                && reading.seal().state().accountsRoot().equals(seal.state().accountsRoot());
    }

    private void fetch(List<Long> indices) {
        var open = new TreeMap<Long, CompletableFuture<Reading>>();
        for (long index : indices) {
            if (open.size() == READS_AT_ONCE) {
                byRange.put(open.firstKey(), open.pollFirstEntry().getValue().join());
            }
            open.put(index, read.apply(range(index)));
        }
        open.forEach((index, reading) -> byRange.put(index, reading.join()));
    }

    private static AccountRange range(long index) {
        return new AccountRange(AccountRange.MAX_LEVEL, index);
    }
}
