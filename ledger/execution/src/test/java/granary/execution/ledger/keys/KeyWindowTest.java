package granary.execution.ledger.keys;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import granary.execution.ledger.dedup.KeyedHash;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.register.RecordKey;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyWindowTest {
    private static final RecordKey.OfKeyLog LOG = new RecordKey.OfKeyLog(1, KeyLog.FILES);

    /** The later rows pass numbers whose low half is 0, which is also what an empty bucket holds. */
    @ParameterizedTest
    @ValueSource(longs = {1L << 31, (1L << 32) - 2048, (5L << 32) - 30_000})
    void itAnswersAsAMapThatForgetsNothingWould(long firstRow) {
        var window = new KeyWindow(genesis(TestGenesis.SHORT_TIMING, 100), new KeyedHash(firstRow), firstRow);
        var usedMillis = new HashMap<List<Object>, Long>();
        var random = new SplittableRandom(1);
        long windowMillis = TestGenesis.SHORT_TIMING.idWindowMillis();
        int found = 0;
        long nowMillis = 0;
        for (int block = 0; block < 1500; block++) {
            nowMillis += random.nextInt(300) == 0 ? 2 * windowMillis : 1 + random.nextInt(50);
            window.forgetAt(nowMillis);
            for (int claim = random.nextInt(100); claim > 0; claim--) {
                var log = new RecordKey.OfKeyLog(random.nextInt(2), KeyLog.ofCode(random.nextInt(2)));
                var key = new PaymentKey(random.nextInt(2), random.nextInt(2000));
                Long lastMillis = usedMillis.get(List.of(log, key));
                long wanted = lastMillis == null || random.nextBoolean()
                        ? nowMillis - random.nextLong(windowMillis + 100)
                        : lastMillis - random.nextInt(2);
                long sinceMillis = Math.clamp(wanted, nowMillis - windowMillis, nowMillis - 1);
                boolean taken = lastMillis != null && lastMillis > sinceMillis;

                assertThat(window.hasAnySince(log, List.of(new PaymentKey(9, 9), key), sinceMillis))
                        .isEqualTo(taken);

                found += taken ? 1 : 0;
                window.add(log, List.of(key), nowMillis);
                usedMillis.put(List.of(log, key), nowMillis);
            }
        }
        assertThat(found).isGreaterThan(10_000);
    }

    /** All that the window allocates is counted, so neither a table that doubles nor garbage could hide. */
    @Test
    void aHoardOfClaimsWithEightKeysAtTheWholeCapacityStaysWithinTheStatedHeap() {
        Genesis genesis = genesis(Timing.STANDARD, 4000);
        var random = new SplittableRandom(1);
        List<List<PaymentKey>> claims = Stream.generate(
                        () -> Stream.generate(() -> new PaymentKey(random.nextLong(), 0))
                                .limit(Claim.MAX_KEYS)
                                .toList())
                .limit(KeyWindow.mostKeys(genesis) / Claim.MAX_KEYS)
                .toList();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long windowMillis = Timing.STANDARD.idWindowMillis();
        long before = threads.getCurrentThreadAllocatedBytes();

        var window = new KeyWindow(genesis, new KeyedHash(1));
        for (int claim = 0; claim < claims.size(); claim++) {
            window.add(LOG, claims.get(claim), 100 + claim * windowMillis / claims.size() / 100 * 100);
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - before)
                .isLessThan(KeyWindow.mostBytes(genesis.timing(), KeyWindow.mostKeys(genesis)));
        assertThat(window.size()).isEqualTo(8L * claims.size());
        assertThat(window.hasAnySince(LOG, claims.getFirst(), 0)).isTrue();
        window.forgetAt(2 * windowMillis);
        assertThat(window.size()).isZero();
    }

    private static Genesis genesis(Timing timing, int perSecond) {
        return new TestGenesis(NetworkSize.SMALL, timing, Capacity.sharedEqually(perSecond, 2, 2, 4)).genesis();
    }
}
