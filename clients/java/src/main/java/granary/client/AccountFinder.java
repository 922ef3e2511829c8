package granary.client;

import granary.client.answer.AccountReading;
import granary.client.answer.RangeReading;
import granary.protocol.register.Account;
import granary.protocol.register.LeafRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads many accounts with their Merkle proofs, switching from single reads to range reads where those are cheaper.
 *
 * <p>Each account's proof tells its slot. Once the single reads from one range have cost as much as that range would,
 * the range is read whole. So the total cost is within about twice the least possible, wherever the accounts lie. The
 * accounts need not be proven under the same seal. The count of single reads lasts from call to call, which suits a
 * caller that caches every account that it is given. This class is thread-safe.
 */
public final class AccountFinder {
    /** A range of the register has two to the power of this many leaves. */
    private static final int RANGE_LEVEL = 10;
    /** A range costs about as much as this many single reads, each of which has a path and a seal of its own. */
    private static final int WORTH_A_RANGE = 12;

    /** The ranges that are read at once. */
    private static final int RANGES_AT_ONCE = 8;
    /** The single accounts that are read at once. */
    private static final int READS_AT_ONCE = 256;

    private final BiFunction<Long, Duration, CompletableFuture<AccountReading>> readAccount;
    private final BiFunction<LeafRange, Duration, CompletableFuture<RangeReading>> readRange;
    private final Map<LeafRange, Integer> singleReads = new ConcurrentHashMap<>();

    public AccountFinder(GranaryClient client) {
        this(client::account, client::read);
    }

    AccountFinder(
            BiFunction<Long, Duration, CompletableFuture<AccountReading>> readAccount,
            BiFunction<LeafRange, Duration, CompletableFuture<RangeReading>> readRange) {
        this.readAccount = readAccount;
        this.readRange = readRange;
    }

    /**
     * Reads these accounts and waits for them all. Accounts that do not exist are left out.
     *
     * @param timeout is asked anew before each read
     * @throws java.util.concurrent.CompletionException if a read timed out
     */
    public Map<Long, Account> find(Collection<Long> numbers, Supplier<Duration> timeout) {
        var wanted = new HashSet<>(numbers);
        var found = new HashMap<Long, Account>();
        ObjLongConsumer<Account> keep = (account, _) -> {
            if (wanted.contains(account.number())) {
                found.put(account.number(), account);
            }
        };
        var unasked = new HashSet<>(wanted);
        rounds(wanted, found::containsKey).forEachOrdered(round -> {
            List<LeafRange> crowded = readSingly(round, timeout, keep);
            round.forEach(unasked::remove);
            // A range costs a round trip, which is wasted unless it can spare a single read.
            if (found.keySet().containsAll(unasked)) {
                crowded.forEach(singleReads::remove);
            } else {
                readRanges(crowded, timeout, keep);
            }
        });
        return found;
    }

    /**
     * Returns those of the numbers that are accounts, for a caller that expects most of them not to be. No range proves
     * many absences at once, so the whole register is read if that costs less than a read for each. An account can then
     * be missed, if it moves to a lower slot meanwhile.
     *
     * @param records how many the register has
     */
    public Set<Long> existing(Set<Long> numbers, int records, Supplier<Duration> timeout) {
        int ranges = new LeafRange(RANGE_LEVEL, 0).rangesAtLevel(records);
        if (numbers.size() <= (long) ranges * WORTH_A_RANGE) {
            return find(numbers, timeout).keySet();
        }
        return IntStream.range(0, ranges)
                .mapToObj(index -> new LeafRange(RANGE_LEVEL, index))
                .gather(Gatherers.windowFixed(RANGES_AT_ONCE))
                .flatMap(some -> all(some, range -> readRange.apply(range, timeout.get())).stream())
                .flatMap(reading -> reading.accounts().stream())
                .map(Account::number)
                .filter(numbers::contains)
                .collect(Collectors.toSet());
    }

    /**
     * Reads the accounts that are still unknown when their turn comes, and waits as {@link #find} does.
     *
     * @param proven is given every account that was proven, wanted or not, with the height of its proof
     */
    public void read(
            Collection<Long> numbers,
            Predicate<Long> isKnown,
            Supplier<Duration> timeout,
            ObjLongConsumer<Account> proven) {
        rounds(numbers, isKnown)
                .forEachOrdered(round -> readRanges(readSingly(round, timeout, proven), timeout, proven));
    }

    /** The stream is lazy, so a round leaves out what the earlier ones have made known. */
    private static Stream<List<Long>> rounds(Collection<Long> numbers, Predicate<Long> isKnown) {
        // Without the shuffle, a whole round of single reads could be spent on one range.
        var shuffled = new ArrayList<>(new HashSet<>(numbers));
        Collections.shuffle(shuffled, new SplittableRandom(0));
        return shuffled.stream().filter(isKnown.negate()).gather(Gatherers.windowFixed(READS_AT_ONCE));
    }

    /** Returns the ranges that have now become worth reading. */
    private List<LeafRange> readSingly(
            List<Long> numbers, Supplier<Duration> timeout, ObjLongConsumer<Account> proven) {
        var crowded = new ArrayList<LeafRange>();
        for (AccountReading reading : all(numbers, number -> readAccount.apply(number, timeout.get()))) {
            reading.account().ifPresent(account -> {
                proven.accept(account, reading.height());
                var around = new LeafRange(
                        RANGE_LEVEL, reading.proof().proven().range().first() >> RANGE_LEVEL);
                if (singleReads.merge(around, 1, Integer::sum) == WORTH_A_RANGE) {
                    crowded.add(around);
                }
            });
        }
        return crowded;
    }

    private void readRanges(List<LeafRange> ranges, Supplier<Duration> timeout, ObjLongConsumer<Account> proven) {
        try {
            ranges.stream()
                    .gather(Gatherers.windowFixed(RANGES_AT_ONCE))
                    .flatMap(some -> all(some, range -> readRange.apply(range, timeout.get())).stream())
                    .forEach(
                            reading -> reading.accounts().forEach(account -> proven.accept(account, reading.height())));
        } finally {
            ranges.forEach(singleReads::remove);
        }
    }

    /** Sends every query before it waits for the first answer. */
    private static <Q, A> List<A> all(List<Q> queries, Function<Q, CompletableFuture<A>> ask) {
        List<CompletableFuture<A>> answers = queries.stream().map(ask).toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }
}
