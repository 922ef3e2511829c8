package granary.client;

import granary.protocol.crypto.Hash;
import granary.protocol.register.Branch;
import granary.protocol.register.Filed;
import granary.protocol.state.AccountRange;
import granary.protocol.state.Seal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Reads the table range by range, and again those that came under an older root, until one root covers them all. Then it reads the register, and goes round again if that has changed meanwhile. */
final class Census {
    /** A range is a third of a megabyte, so only a few are asked for at once. */
    private static final int READS_AT_ONCE = 4;

    private final Function<AccountRange, CompletableFuture<Reading>> read;
    private final Function<Branch, CompletableFuture<BranchQuestion.Proven>> lookUp;
    private final SortedMap<Long, Reading> byRange = new TreeMap<>();

    Census(
            Function<AccountRange, CompletableFuture<Reading>> read,
            Function<Branch, CompletableFuture<BranchQuestion.Proven>> lookUp) {
        this.lookUp = lookUp;
        this.read = read;
    }

    WholeState take() {
        while (true) {
            Reading table = table();
            Optional<List<Filed>> records = register(table.seal().state().registerRoot());
            if (records.isPresent()) {
                return new WholeState(table.seal(), table.accounts(), records.get());
            }
        }
    }

    /** Empty if it no longer has that root. */
    private Optional<List<Filed>> register(Hash root) {
        var records = new ArrayList<Filed>();
        var unread = new ArrayDeque<>(List.of(Branch.WHOLE));
        while (!unread.isEmpty()) {
            Branch branch = unread.remove();
            BranchQuestion.Proven part = lookUp.apply(branch).join();
            if (!part.seal().state().registerRoot().equals(root)) {
                return Optional.empty();
            }
            records.addAll(part.records().records());
            unread.addAll(branch.leftOutOf(part.records()));
        }
        return Optional.of(List.copyOf(records));
    }

    private Reading table() {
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
