package granary.client.trade;

import granary.client.trade.TradeException.Reason;
import granary.protocol.register.Hold;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Adds up what each account gets and owes, and pairs the debts with the holds that cover them. */
public final class ClearingPlan {
    /** A hold names no day. One that expires over this long after the day's holds is taken to be for a later day. */
    private static final long SAME_DAY_MILLIS = Duration.ofHours(6).toMillis();

    private static final Comparator<Hold> LARGEST_FIRST =
            Comparator.comparingLong(Hold::remaining).reversed();

    /** An account that owes more than it has set aside for the house. */
    public record Shortfall(long house, long account, BigInteger owed, long setAside) {}

    /** A hold of one of the day's accounts that names the house, and that the clearing leaves as it is. */
    public record UnusedHold(long house, Hold hold, Cause cause) {}

    /** Why a hold is not used. Only the first three keep it from counting as cover. */
    public enum Cause {
        NOT_GOVERNED,
        EXPIRES_TOO_SOON,
        TOO_MANY,
        LATER_DAY,
        NO_POSITION_LEFT
    }

    /** The clearings, one for each house, of which there are none if any account is short. */
    public record Paired(List<Operation> operations, List<Shortfall> shortfalls, List<UnusedHold> unused) {}

    /**
     * One account's part.
     *
     * @param cover the holds that count, in the order in which they pay
     * @param firstMillis the earliest expiry among its holds for the house, whether or not that one counts
     * @param required the holds that the clearing must end, which pay first
     */
    private record Part(
            long house, long account, BigInteger net, List<Hold> cover, long firstMillis, Set<HoldId> required) {
        long setAside() {
            return cover.stream().mapToLong(Hold::remaining).sum();
        }

        boolean isForTheDay(Hold hold, long usualMillis) {
            return required.contains(hold.id()) || endOf(hold) - Math.min(firstMillis, usualMillis) <= SAME_DAY_MILLIS;
        }

        Part paying(Comparator<Hold> order) {
            Comparator<Hold> requiredFirst = Comparator.comparing(hold -> !required.contains(hold.id()));
            return with(
                    cover.stream().sorted(requiredFirst.thenComparing(order)).toList());
        }

        Part with(List<Hold> holds) {
            return new Part(house, account, net, holds, firstMillis, required);
        }

        Part soonestFirst(long usualMillis) {
            return paying(Comparator.<Hold>comparingLong(hold -> isForTheDay(hold, usualMillis) ? 0 : endOf(hold))
                    .thenComparing(LARGEST_FIRST));
        }

        /** A credit takes one position, and a debt one for each hold that it takes from. So does any other hold that must end. */
        List<NetPosition> positions(long usualMillis) {
            if (net.bitLength() >= Long.SIZE) {
                throw Reason.BAD_AMOUNT.because("account %d would get more than the largest amount".formatted(account));
            }
            long left = net.longValueExact();
            var positions = new ArrayList<NetPosition>();
            if (left > 0) {
                positions.add(new NetPosition(
                        account,
                        left,
                        cover.stream()
                                .findFirst()
                                .filter(hold -> isForTheDay(hold, usualMillis))
                                .map(Hold::id)));
                left = 0;
            }
            while (left < 0
                    || (positions.size() < cover.size()
                            && required.contains(cover.get(positions.size()).id()))) {
                Hold hold = cover.get(positions.size());
                long amount = Math.max(left, -hold.remaining());
                positions.add(new NetPosition(account, amount, Optional.of(hold.id())));
                left -= amount;
            }
            return positions;
        }
    }

    private final Map<Long, SortedMap<Long, BigInteger>> netByHouse = new LinkedHashMap<>();
    private final Set<HoldId> required = new HashSet<>();

    /** Counts what one account owes another, in the house's asset. */
    public void add(long house, Operation.Transfer owed) {
        add(house, owed.from(), BigInteger.valueOf(owed.amount()).negate());
        add(house, owed.to(), BigInteger.valueOf(owed.amount()));
    }

    /** Counts the positions of a clearing that has been drafted. */
    public void add(Operation.Clear clear) {
        clear.positions().forEach(each -> add(clear.house(), each.account(), BigInteger.valueOf(each.amount())));
    }

    /** Has the clearing end those of these holds that count as cover, so that it excludes any other that ends one of them. */
    public void mustEnd(Set<HoldId> holds) {
        required.addAll(holds);
    }

    public List<Long> houses() {
        return List.copyOf(netByHouse.keySet());
    }

    /** Returns what each account gets through the house or, if negative, owes. */
    public SortedMap<Long, BigInteger> netsOf(long house) {
        return Collections.unmodifiableSortedMap(netByHouse.getOrDefault(house, new TreeMap<>()));
    }

    /**
     * A debt takes the account's holds for this day, largest first, and only then later ones, soonest first. The day's other holds
     * are given back as far as the transaction has room, and those for later days stay.
     *
     * @param holds active ones, of which only those count that the house governs until {@code untilMillis}
     */
    public Paired pair(List<Hold> holds, long untilMillis) {
        var unused = new ArrayList<UnusedHold>();
        List<Part> unsorted = parts(holds, untilMillis, unused);
        List<Shortfall> shortfalls = shortfallsOf(unsorted);
        if (!shortfalls.isEmpty()) {
            return new Paired(List.of(), shortfalls, unused);
        }
        long usualMillis = usualExpiry(unsorted);
        var parts = new ArrayList<>(unsorted);
        parts.replaceAll(part -> part.soonestFirst(usualMillis));
        int room = makeRoom(parts, usualMillis);
        if (room < 0) {
            return new Paired(List.of(), shortfallsOf(cutToFit(parts, usualMillis, unused)), unused);
        }

        var byHouse = new LinkedHashMap<Long, List<NetPosition>>();
        parts.forEach(part ->
                byHouse.computeIfAbsent(part.house(), _ -> new ArrayList<>()).addAll(part.positions(usualMillis)));
        for (Part part : parts) {
            int used = (int) part.positions(usualMillis).stream()
                    .filter(position -> position.hold().isPresent())
                    .count();
            for (Hold spare : part.cover().subList(used, part.cover().size())) {
                if (!part.isForTheDay(spare, usualMillis)) {
                    unused.add(new UnusedHold(part.house(), spare, Cause.LATER_DAY));
                } else if (room == 0) {
                    unused.add(new UnusedHold(part.house(), spare, Cause.NO_POSITION_LEFT));
                } else {
                    room--;
                    byHouse.computeIfAbsent(part.house(), _ -> new ArrayList<>())
                            .add(new NetPosition(part.account(), 0, Optional.of(spare.id())));
                }
            }
        }
        return new Paired(
                byHouse.entrySet().stream()
                        .filter(each -> !each.getValue().isEmpty())
                        .<Operation>map(each -> new Operation.Clear(each.getKey(), each.getValue()))
                        .toList(),
                List.of(),
                unused);
    }

    private void add(long house, long account, BigInteger amount) {
        netByHouse.computeIfAbsent(house, _ -> new TreeMap<>()).merge(account, amount, BigInteger::add);
        if (netByHouse.size() > TransactionBody.MAX_OPERATIONS) {
            throw Reason.TOO_LARGE.because("a transaction clears through at most 32 houses");
        }
    }

    private List<Part> parts(List<Hold> holds, long untilMillis, List<UnusedHold> uncounted) {
        Map<Long, List<Hold>> byAccount = holds.stream()
                .collect(Collectors.groupingBy(hold -> hold.terms().from()));
        var parts = new ArrayList<Part>();
        netByHouse.forEach((house, nets) -> nets.forEach((account, net) -> {
            var cover = new ArrayList<Hold>();
            long firstMillis = Long.MAX_VALUE;
            for (Hold hold : byAccount.getOrDefault(account, List.of())) {
                Operation.PlaceHold terms = hold.terms();
                if (terms.isCoverFor(house)) {
                    firstMillis = Math.min(firstMillis, endOf(hold));
                    if (endOf(hold) >= untilMillis) {
                        cover.add(hold);
                    } else {
                        uncounted.add(new UnusedHold(house, hold, Cause.EXPIRES_TOO_SOON));
                    }
                } else if (List.of(terms.to(), terms.poster(), terms.releaser()).contains(house)) {
                    uncounted.add(new UnusedHold(house, hold, Cause.NOT_GOVERNED));
                }
            }
            parts.add(new Part(house, account, net, cover, firstMillis, required));
        }));
        return parts;
    }

    private static List<Shortfall> shortfallsOf(List<Part> parts) {
        return parts.stream()
                .filter(part ->
                        part.net().add(BigInteger.valueOf(part.setAside())).signum() < 0)
                .map(part ->
                        new Shortfall(part.house(), part.account(), part.net().negate(), part.setAside()))
                .toList();
    }

    /** The median of the debtors' first expiries, so that no one debtor decides which of the others' holds are for this day. */
    private static long usualExpiry(List<Part> parts) {
        boolean anyOwes = parts.stream().anyMatch(part -> part.net().signum() < 0);
        long[] firsts = parts.stream()
                .filter(part ->
                        anyOwes ? part.net().signum() < 0 : !part.cover().isEmpty())
                .mapToLong(Part::firstMillis)
                .sorted()
                .toArray();
        return firsts.length == 0 ? Long.MAX_VALUE : firsts[(firsts.length - 1) / 2];
    }

    /**
     * Returns how many positions are left, or lack if negative. While there are too few, the debtors with the most pay from their largest holds of any day,
     * so that no account can crowd the others out with small ones.
     */
    private static int makeRoom(List<Part> parts, long usualMillis) {
        Comparator<Part> bySize =
                Comparator.comparingInt(part -> part.positions(usualMillis).size());
        int needed = parts.stream()
                .mapToInt(part -> part.positions(usualMillis).size())
                .sum();
        List<Part> crowding = parts.stream()
                .filter(part -> part.positions(usualMillis).size() > 1)
                .sorted(bySize.reversed())
                .toList();
        for (Part part : crowding) {
            Part compact = part.paying(LARGEST_FIRST);
            int saved = part.positions(usualMillis).size()
                    - compact.positions(usualMillis).size();
            if (needed > NetPosition.MAX_IN_TRANSACTION && saved > 0) {
                parts.set(parts.indexOf(part), compact);
                needed -= saved;
            }
        }
        return NetPosition.MAX_IN_TRANSACTION - needed;
    }

    /**
     * Gives every account the same share of the positions, as large as fits. A debtor that needs more counts only its largest holds, and so is short.
     * One position of its share stays free for the hold that makes up the rest.
     */
    private static List<Part> cutToFit(List<Part> parts, long usualMillis, List<UnusedHold> uncounted) {
        int[] sizes = parts.stream()
                .mapToInt(part -> part.positions(usualMillis).size())
                .toArray();
        int share = (int) IntStream.rangeClosed(1, NetPosition.MAX_IN_TRANSACTION)
                .takeWhile(most ->
                        IntStream.of(sizes).map(size -> Math.min(size, most)).sum() <= NetPosition.MAX_IN_TRANSACTION)
                .count();
        var cut = new ArrayList<Part>();
        for (int i = 0; share > 0 && i < sizes.length; i++) {
            if (sizes[i] > share) {
                Part part = parts.get(i).paying(LARGEST_FIRST);
                cut.add(part.with(part.cover().subList(0, share - 1)));
                part.cover().stream()
                        .skip(share - 1L)
                        .forEach(hold -> uncounted.add(new UnusedHold(part.house(), hold, Cause.TOO_MANY)));
            }
        }
        if (shortfallsOf(cut).isEmpty()) {
            throw Reason.TOO_LARGE.because(
                    "that takes %d positions, one for each creditor and each debtor's hold, and a transaction has at most 1,000"
                            .formatted(IntStream.of(sizes).sum()));
        }
        return cut;
    }

    private static long endOf(Hold hold) {
        long expiresMillis = hold.terms().expiresMillis();
        return expiresMillis == Operation.PlaceHold.NEVER ? Long.MAX_VALUE : expiresMillis;
    }
}
