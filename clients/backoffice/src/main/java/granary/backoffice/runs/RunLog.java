package granary.backoffice.runs;

import granary.client.keys.Attempt;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.keys.PaymentKeys;
import granary.client.trade.TradeException;
import granary.protocol.codec.Bytes;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Transaction;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Uses any number of keys, in lots. The timeout is for each lot, so it bounds how long the ledger may be silent, and not
 * how long a large file may take. Every method throws a {@link TradeException} if it gets no answer, except {@link #use}.
 */
public record RunLog(PaymentKeys keys, Duration timeout) {
    private static final int LOT = 512;
    private static final int LOTS_AT_ONCE = 16;
    private static final int MOST_LOTS_AT_ONCE = 128;
    private static final int MARKS_IN_A_NOTE = 8;
    private static final Comparator<PaymentKey> ORDER =
            Comparator.comparingLong(PaymentKey::high).thenComparingLong(PaymentKey::low);

    /** Returns a view that has all that this process has seen. */
    public KeyView view() {
        return keys.view(PaymentKeys.within(timeout));
    }

    /** Returns a view that also has what the member's other processes have reported. */
    public KeyView viewNow() {
        return keys.viewNow(PaymentKeys.within(timeout));
    }

    /**
     * Returns the uses of the keys, without those that stayed unknown. It begins no more lots once one has stayed so.
     *
     * @param sign gets an attempt, and the position of its first key among all. It is called by one thread at a time
     * @param answered is told each lot's uses, and returns whether to begin more lots
     */
    public Map<PaymentKey, KeyUse> use(
            List<PaymentKey> all,
            BiFunction<Attempt, Integer, List<Transaction>> sign,
            Predicate<Collection<KeyUse>> answered) {
        var signing = new Object();
        BiFunction<Attempt, Integer, List<Transaction>> inTurn = (attempt, start) -> {
            synchronized (signing) {
                return sign.apply(attempt, start);
            }
        };
        return use(all, LOTS_AT_ONCE, inTurn, answered);
    }

    /** Does as {@link #use}, but signs on all cores, and keeps enough lots under way to fill the client's window. */
    Map<PaymentKey, KeyUse> useSideBySide(
            List<PaymentKey> all,
            BiFunction<Attempt, Integer, List<Transaction>> sign,
            Predicate<Collection<KeyUse>> answered) {
        return use(all, Math.min(MOST_LOTS_AT_ONCE, keys.mostInFlight() / LOT), sign, answered);
    }

    private Map<PaymentKey, KeyUse> use(
            List<PaymentKey> all,
            int lotsAtOnce,
            BiFunction<Attempt, Integer, List<Transaction>> sign,
            Predicate<Collection<KeyUse>> answered) {
        var stopped = new AtomicBoolean();
        Map<PaymentKey, KeyUse> uses = HashMap.newHashMap(all.size());
        IntStream.iterate(0, start -> start < all.size() && !stopped.get(), start -> start + LOT)
                .boxed()
                .gather(Gatherers.mapConcurrent(lotsAtOnce, start -> {
                    List<PaymentKey> lot = all.subList(start, Math.min(all.size(), start + LOT));
                    Map<PaymentKey, KeyUse> found = useLot(lot, attempt -> sign.apply(attempt, start));
                    stopped.compareAndSet(false, found.size() < lot.size());
                    return found;
                }))
                .forEachOrdered(found -> {
                    uses.putAll(found);
                    stopped.compareAndSet(false, !answered.test(found.values()));
                });
        return uses;
    }

    /**
     * Writes each note unless its key has been used, and returns what each key was used by.
     *
     * @param signed is shown the notes before they are sent, by one thread at a time
     */
    Map<PaymentKey, KeyUse> write(List<KeyedNote> notes, Consumer<List<Transaction>> signed) {
        var showing = new Object();
        return useAll(notes.stream().map(KeyedNote::key).toList(), (attempt, start) -> {
            List<Transaction> some = attempt.signNotes(attempt.open().stream()
                    .map(index -> {
                        KeyedNote note = notes.get(start + index);
                        return attempt.note(index, note.fingerprint(), List.of(), note.note());
                    })
                    .toList());
            synchronized (showing) {
                signed.accept(some);
            }
            return some;
        });
    }

    public KeyUse write(KeyedNote note) {
        return Objects.requireNonNull(write(List.of(note), _ -> {}).get(note.key()));
    }

    /**
     * Returns once every one of the keys is used. Those that were free then have the owner as their fingerprint.
     *
     * @return the keys that were used already, or of which no receipt shows the owner
     */
    public List<PaymentKey> mark(Stream<PaymentKey> marks, Fingerprint owner) {
        // In this order the cache is quickest, and processes with the same keys make the same notes.
        List<PaymentKey> sorted = marks.parallel().sorted(ORDER).toList();
        if (sorted.isEmpty()) {
            return sorted;
        }
        KeyView view = view();
        Map<Boolean, List<PaymentKey>> byUse = IntStream.range(0, sorted.size())
                .parallel()
                .filter(place -> place == 0 || !sorted.get(place).equals(sorted.get(place - 1)))
                .mapToObj(sorted::get)
                .collect(Collectors.partitioningBy(key -> view.find(key).isPresent()));
        List<PaymentKey> doubtful = take(Objects.requireNonNull(byUse.get(false)), owner);
        for (List<PaymentKey> left = doubtful; !left.isEmpty(); ) {
            left = take(unused(left.parallelStream(), view()), owner);
        }
        return Stream.concat(Objects.requireNonNull(byUse.get(true)).stream(), doubtful.stream())
                .toList();
    }

    /** Tries once, and returns the keys of each note that did not take them all for the owner. */
    private List<PaymentKey> take(List<PaymentKey> free, Fingerprint owner) {
        List<List<PaymentKey>> groups =
                free.stream().gather(Gatherers.windowFixed(MARKS_IN_A_NOTE)).toList();
        Map<PaymentKey, KeyUse> uses = useAll(
                groups.stream().map(List::getFirst).toList(),
                (attempt, start) -> attempt.signNotes(attempt.open().stream()
                        .map(index -> {
                            List<PaymentKey> group = groups.get(start + index);
                            List<PaymentKey> rest = unused(group.stream().skip(1), attempt.view());
                            return attempt.note(index, owner, rest, new Note.Other(Bytes.EMPTY));
                        })
                        .toList()));
        return groups.parallelStream()
                .filter(group -> {
                    KeyUse use = Objects.requireNonNull(uses.get(group.getFirst()));
                    return !use.fingerprint().equals(owner) || !use.keys().equals(group);
                })
                .flatMap(List::stream)
                .toList();
    }

    private static List<PaymentKey> unused(Stream<PaymentKey> some, KeyView view) {
        return some.filter(key -> view.find(key).isEmpty()).toList();
    }

    private Map<PaymentKey, KeyUse> useAll(List<PaymentKey> all, BiFunction<Attempt, Integer, List<Transaction>> sign) {
        Map<PaymentKey, KeyUse> uses = use(all, LOTS_AT_ONCE, sign, _ -> true);
        if (uses.size() < all.size()) {
            throw new TradeException(TradeException.Reason.UNANSWERED, "the ledger saved nothing in time");
        }
        return uses;
    }

    /** The wait for the first signatures is not the ledger's, so the timeout starts again after them. */
    private Map<PaymentKey, KeyUse> useLot(List<PaymentKey> lot, Function<Attempt, List<Transaction>> sign) {
        var startNanos = new AtomicLong(System.nanoTime());
        var signedOnce = new AtomicBoolean();
        List<KeyAnswer> answers;
        try {
            answers = keys.use(lot, () -> timeout.minusNanos(System.nanoTime() - startNanos.get()), attempt -> {
                List<Transaction> signed = sign.apply(attempt);
                if (!signedOnce.getAndSet(true)) {
                    startNanos.set(System.nanoTime());
                }
                return signed;
            });
        } catch (TradeException e) {
            if (e.reason() != TradeException.Reason.UNANSWERED) {
                throw e;
            }
            return Map.of();
        }
        var uses = new HashMap<PaymentKey, KeyUse>();
        for (int index = 0; index < lot.size(); index++) {
            if (answers.get(index) instanceof KeyAnswer.Used used) {
                uses.put(lot.get(index), used.use());
            }
        }
        return uses;
    }
}
