package granary.testbed.bench.side;

import granary.localnet.LocalNetwork;
import granary.protocol.genesis.Genesis;
import granary.protocol.register.Account;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.Transaction;
import granary.testbed.trade.Market;
import granary.testbed.trade.TraderKeys;
import granary.testbed.trade.Traders;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The traders, with what their reads have told them. Many threads use it. */
final class SharedTraders {
    /** Well clear of the numbers that a load names so as to be refused. */
    private static final long CLEAR_OF_THE_LOAD = 1_000_000;

    private final SplittableRandom random = new SplittableRandom(0);
    private final Map<RecordKey, RecordedCalls.Heard> heard = new HashMap<>();
    private final Market market;
    private final Traders traders;

    SharedTraders(LocalNetwork network, int managers, long highestAccount) {
        Genesis genesis = network.genesis();
        market = new Market(
                random, key -> Optional.ofNullable(heard.get(key)).flatMap(RecordedCalls.Heard::record), List.of());
        var keys = new TraderKeys(
                market,
                random,
                IntStream.range(0, genesis.members().size())
                        .mapToObj(network::clientKey)
                        .toList(),
                LongStream.range(0, 5).mapToObj(network.keys()::account).toList(),
                List.of());
        traders = new Traders(
                genesis,
                genesis::version,
                market,
                keys,
                random,
                managers,
                Math.max(2L * network.plan().accounts() + CLEAR_OF_THE_LOAD, highestAccount));
    }

    synchronized List<Transaction> draw() {
        return traders.draw(System.currentTimeMillis());
    }

    synchronized void hear(RecordKey key, RecordedCalls.Heard news) {
        heard.merge(key, news, (older, newer) -> newer.height() >= older.height() ? newer : older);
    }

    synchronized void settled(Transaction transaction) {
        market.settled(transaction);
    }

    synchronized Optional<Long> anyAccount() {
        return market.anyAccount(_ -> true).map(Account::number);
    }

    synchronized int below(int limit) {
        return random.nextInt(limit);
    }
}
