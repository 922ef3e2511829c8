package granary.client.trade;

import granary.client.trade.TradeException.Reason;
import granary.protocol.register.Hold;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Adds up what each account gets and owes, and pairs the debts with the holds that cover them. */
public final class ClearingPlan {
    /** An account that owes more than it has set aside for the house. */
    public record Shortfall(long house, long account, BigInteger owed, long setAside) {}

    /** The clearings, one for each house, of which there are none if any account is short. */
    public record Paired(List<Operation> operations, List<Shortfall> shortfalls) {}

    private record Spare(long house, NetPosition position) {}

    private final Map<Long, SortedMap<Long, BigInteger>> netByHouse = new LinkedHashMap<>();

    /** Counts what one account owes another, in the house's asset. */
    public void add(long house, Operation.Transfer owed) {
        SortedMap<Long, BigInteger> nets = netByHouse.computeIfAbsent(house, _ -> new TreeMap<>());
        nets.merge(owed.from(), BigInteger.valueOf(owed.amount()).negate(), BigInteger::add);
        nets.merge(owed.to(), BigInteger.valueOf(owed.amount()), BigInteger::add);
        if (netByHouse.size() > TransactionBody.MAX_OPERATIONS) {
            throw Reason.TOO_LARGE.because("a transaction clears through at most 32 houses");
        }
    }

    public List<Long> houses() {
        return List.copyOf(netByHouse.keySet());
    }

    /**
     * Takes each debtor's largest holds first. The accounts' other holds for the house are given back too, as far as the
     * transaction has room, so that no account can crowd the others out with small ones.
     *
     * @param holds active ones, of which only those count that the house governs until {@code untilMillis}
     */
    public Paired pair(List<Hold> holds, long untilMillis) {
        var byHouse = new LinkedHashMap<Long, List<NetPosition>>();
        var spare = new ArrayList<Spare>();
        var shortfalls = new ArrayList<Shortfall>();
        netByHouse.forEach((house, nets) -> {
            Map<Long, List<Hold>> covers = coversFor(house, holds, untilMillis);
            List<NetPosition> positions = byHouse.computeIfAbsent(house, _ -> new ArrayList<>());
            nets.forEach((account, net) -> {
                List<Hold> cover = covers.getOrDefault(account, List.of());
                long setAside = cover.stream().mapToLong(Hold::remaining).sum();
                if (net.add(BigInteger.valueOf(setAside)).signum() < 0) {
                    shortfalls.add(new Shortfall(house, account, net.negate(), setAside));
                    return;
                }
                for (NetPosition position : spread(account, net, cover)) {
                    if (position.amount() == 0) {
                        spare.add(new Spare(house, position));
                    } else {
                        positions.add(position);
                    }
                }
            });
        });
        if (!shortfalls.isEmpty()) {
            return new Paired(List.of(), shortfalls);
        }
        int needed = byHouse.values().stream().mapToInt(List::size).sum();
        if (needed > NetPosition.MAX_IN_TRANSACTION) {
            throw Reason.TOO_LARGE.because(
                    "that takes %d positions, one for each creditor and each debtor's hold, and a transaction has at most 1,000"
                            .formatted(needed));
        }
        spare.stream()
                .limit(NetPosition.MAX_IN_TRANSACTION - needed)
                .forEach(more -> byHouse.computeIfAbsent(more.house(), _ -> new ArrayList<>())
                        .add(more.position()));
        return new Paired(
                byHouse.entrySet().stream()
                        .filter(each -> !each.getValue().isEmpty())
                        .<Operation>map(each -> new Operation.Clear(each.getKey(), each.getValue()))
                        .toList(),
                List.of());
    }

    private static Map<Long, List<Hold>> coversFor(long house, List<Hold> holds, long untilMillis) {
        return holds.stream()
                .filter(hold -> hold.terms().isCoverFor(house))
                .filter(hold -> hold.terms().expiresMillis() == Operation.PlaceHold.NEVER
                        || hold.terms().expiresMillis() >= untilMillis)
                .sorted(Comparator.comparingLong(Hold::remaining).reversed())
                .collect(Collectors.groupingBy(hold -> hold.terms().from()));
    }

    /** Makes a position for each hold. A credit goes with the first, and a debt takes from each until it is paid. */
    private static List<NetPosition> spread(long account, BigInteger net, List<Hold> cover) {
        if (net.bitLength() >= Long.SIZE) {
            throw Reason.BAD_AMOUNT.because("account %d would get more than the largest amount".formatted(account));
        }
        long left = net.longValueExact();
        if (cover.isEmpty()) {
            return left == 0 ? List.of() : List.of(new NetPosition(account, left, Optional.empty()));
        }
        var positions = new ArrayList<NetPosition>();
        for (Hold hold : cover) {
            long amount = Math.max(left, -hold.remaining());
            positions.add(new NetPosition(account, amount, Optional.of(hold.id())));
            left -= amount;
        }
        return positions;
    }
}
