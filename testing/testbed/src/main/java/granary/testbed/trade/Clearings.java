package granary.testbed.trade;

import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws holds for a house, and clearings that use them: mostly sound, and some short, unbalanced or with a wrong hold. */
record Clearings(Market market, RandomGenerator random) {
    List<Operation> cover(long nowMillis) {
        return market.anyAccount(_ -> true).stream()
                .flatMap(house -> Stream.generate(() -> peerOf(house))
                        .limit(3)
                        .flatMap(Optional::stream)
                        .filter(debtor -> debtor.balance() > 0 && debtor.number() != house.number())
                        .<Operation>map(debtor -> new Operation.PlaceHold(
                                debtor.number(),
                                house.number(),
                                1 + random.nextLong(Math.clamp(debtor.balance() / 4, 1, 100_000)),
                                house.number(),
                                house.number(),
                                nowMillis + random.nextLong(2_000, 30_000))))
                .toList();
    }

    List<Operation> clear(long nowMillis) {
        return market.anyHold(hold -> hold.remaining() > 0
                        && hold.terms().isCoverFor(hold.terms().to()))
                .flatMap(hold -> market.account(hold.terms().to()))
                .map(house -> List.of(clearThrough(house)))
                .orElseGet(() -> cover(nowMillis));
    }

    private Operation clearThrough(Account house) {
        var positions = new ArrayList<NetPosition>();
        Stream.generate(() -> market.anyHold(hold -> isWanted(hold, house)))
                .limit(3)
                .flatMap(Optional::stream)
                .distinct()
                .forEach(hold ->
                        positions.add(new NetPosition(hold.terms().from(), amountFor(hold), Optional.of(hold.id()))));
        long sum = positions.stream().mapToLong(NetPosition::amount).sum();
        long rest = -sum + (random.nextInt(10) == 0 ? 1 : 0);
        if (rest != 0 || positions.isEmpty()) {
            positions.add(new NetPosition(peerOf(house).orElse(house).number(), rest, Optional.empty()));
        }
        return new Operation.Clear(house.number(), positions);
    }

    private boolean isWanted(Hold hold, Account house) {
        return random.nextInt(100) == 0 || (hold.remaining() > 0 && hold.terms().isCoverFor(house.number()));
    }

    private long amountFor(Hold hold) {
        return switch (random.nextInt(12)) {
            case 0 -> -hold.remaining() - 1;
            case 1 -> random.nextInt(2);
            case 2, 3 -> -hold.remaining();
            default -> -random.nextLong(hold.remaining() + 1);
        };
    }

    private Optional<Account> peerOf(Account house) {
        return market.anyAccount(account -> account.asset().equals(house.asset()));
    }
}
