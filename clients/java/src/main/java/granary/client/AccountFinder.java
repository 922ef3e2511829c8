package granary.client;

import granary.client.answer.RangeReading;
import granary.protocol.register.Account;
import granary.protocol.register.LeafRange;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Reads many accounts with their Merkle proofs, switching from single reads to range reads where those are cheaper.
 *
 * <p>Each account's proof tells its slot. A range that many of them lie in is read whole. The
 * accounts need not be proven under the same seal. The count of single reads lasts from call to call, which suits a
 * caller that caches every account that it is given. This class is thread-safe.
 */
public final class AccountFinder {
    /** A range of the register has two to the power of this many leaves. */
    private static final int RANGE_LEVEL = 10;
    /** After this many single reads a range is read for a caller that keeps it, and is judged for one that does not. */
    private static final int WORTH_A_RANGE = 12;

    /** A range takes about the time of this many single reads, each of which has a path of its own. */
    private static final int SPARED_BY_A_RANGE = 64;

    /** The accounts whose ranges are remembered, in about 8 MB. */
    private static final int MAX_LOCATED = 1 << 17;

    /** The ranges that are read at once. */
    private static final int RANGES_AT_ONCE = 12;
    /** The single accounts that are read at once. */
    private static final int READS_AT_ONCE = 256;

    /** Once no range has turned out to be worth reading, rounds grow up to this size, since each takes a round trip. */
    private static final int MOST_READS_AT_ONCE = 2048;

    private final Consumer<Duration> catchUp;
    private final BiFunction<List<RecordKey>, Duration, CompletableFuture<List<RecordProof>>> readRecords;
    private final BiFunction<LeafRange, Duration, CompletableFuture<RangeReading>> readRange;
    private final Map<LeafRange, Integer> singleReads = new ConcurrentHashMap<>();

    /** Where accounts lay when their ranges were last read. It only guides the reads, so it may be wrong. */
    private final Map<Long, LeafRange> located = new ConcurrentHashMap<>();

    public AccountFinder(GranaryClient client) {
        this(timeout -> client.caughtUp(timeout).join(), client.atFloor()::records, client.atFloor()::read);
    }

    AccountFinder(
            Consumer<Duration> catchUp,
            BiFunction<List<RecordKey>, Duration, CompletableFuture<List<RecordProof>>> readRecords,
            BiFunction<LeafRange, Duration, CompletableFuture<RangeReading>> readRange) {
        this.catchUp = catchUp;
        this.readRecords = readRecords;
        this.readRange = readRange;
    }

    /**
     * Reads these accounts and waits for them all. Accounts that do not exist are left out.
     *
     * @param timeout is asked anew before each read
     * @throws java.util.concurrent.CompletionException if a read timed out
     */
    public Map<Long, Account> find(Collection<Long> numbers, Supplier<Duration> timeout) {
        catchUp.accept(timeout.get());
        var wanted = new HashSet<>(numbers);
        var found = new HashMap<Long, Account>();
        ObjLongConsumer<Account> keep = (account, _) -> {
            if (wanted.contains(account.number())) {
                found.put(account.number(), account);
            }
        };
        var known = new HashMap<LeafRange, Integer>();
        wanted.stream()
                .map(located::get)
                .filter(Objects::nonNull)
                .forEach(range -> known.merge(range, 1, Integer::sum));
        known.values().removeIf(count -> count < SPARED_BY_A_RANGE);
        readRanges(List.copyOf(known.keySet()), timeout, keep);

        // The accounts are taken in random order, so those so far are a fair sample of the rest.
        var hits = new HashMap<LeafRange, Integer>();
        int atOnce = READS_AT_ONCE;
        for (ListIterator<Long> rest = shuffled(wanted).listIterator(); rest.hasNext(); ) {
            List<Long> round = nextRound(rest, found::containsKey, atOnce);
            List<LeafRange> around = readSingly(round, timeout, keep);
            around.forEach(range -> hits.merge(range, 1, Integer::sum));
            long taken = rest.nextIndex();
            long enough = Math.max(WORTH_A_RANGE, SPARED_BY_A_RANGE * taken / Math.max(1, wanted.size() - taken));
            List<LeafRange> crowded = around.stream()
                    .distinct()
                    .filter(range -> hits.getOrDefault(range, 0) >= enough)
                    .toList();
            readRanges(crowded, timeout, keep);
            atOnce = crowded.isEmpty() ? Math.min(2 * atOnce, MOST_READS_AT_ONCE) : READS_AT_ONCE;
        }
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
        catchUp.accept(timeout.get());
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
        if (!numbers.stream().allMatch(isKnown)) {
            catchUp.accept(timeout.get());
        }
        for (Iterator<Long> rest = shuffled(new HashSet<>(numbers)).iterator(); rest.hasNext(); ) {
            var crowded = new ArrayList<LeafRange>();
            for (LeafRange range : readSingly(nextRound(rest, isKnown, READS_AT_ONCE), timeout, proven)) {
                if (singleReads.merge(range, 1, Integer::sum) == WORTH_A_RANGE) {
                    crowded.add(range);
                }
            }
            try {
                readRanges(crowded, timeout, proven);
            } finally {
                crowded.forEach(singleReads::remove);
            }
        }
    }

    /** Without the shuffle, a whole round of single reads could be spent on one range. */
    private static List<Long> shuffled(Set<Long> numbers) {
        var shuffled = new ArrayList<>(numbers);
        Collections.shuffle(shuffled, new SplittableRandom(0));
        return shuffled;
    }

    private static List<Long> nextRound(Iterator<Long> rest, Predicate<Long> isKnown, int most) {
        var round = new ArrayList<Long>();
        while (round.size() < most && rest.hasNext()) {
            Optional.of(rest.next()).filter(isKnown.negate()).ifPresent(round::add);
        }
        return round;
    }

    /** Returns the range around each account that exists. */
    private List<LeafRange> readSingly(
            List<Long> numbers, Supplier<Duration> timeout, ObjLongConsumer<Account> proven) {
        var around = new ArrayList<LeafRange>();
        if (numbers.isEmpty()) {
            return around;
        }
        List<RecordKey> keys =
                numbers.stream().<RecordKey>map(RecordKey.OfAccount::new).toList();
        for (RecordProof proof : readRecords.apply(keys, timeout.get()).join()) {
            proof.account().ifPresent(account -> {
                proven.accept(account, proof.seal().height());
                around.add(new LeafRange(RANGE_LEVEL, proof.proven().range().first() >> RANGE_LEVEL));
            });
        }
        return around;
    }

    private void readRanges(List<LeafRange> ranges, Supplier<Duration> timeout, ObjLongConsumer<Account> proven) {
        ranges.stream().gather(Gatherers.windowFixed(RANGES_AT_ONCE)).forEach(some -> {
            if (located.size() > MAX_LOCATED) {
                located.clear();
            }
            Iterator<LeafRange> asked = some.iterator();
            for (RangeReading reading : all(some, range -> readRange.apply(range, timeout.get()))) {
                LeafRange range = asked.next();
                for (Account account : reading.accounts()) {
                    located.put(account.number(), range);
                    proven.accept(account, reading.height());
                }
            }
        });
    }

    /** Sends every query before it waits for the first answer. */
    private static <Q, A> List<A> all(List<Q> queries, Function<Q, CompletableFuture<A>> ask) {
        List<CompletableFuture<A>> answers = queries.stream().map(ask).toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }
}
