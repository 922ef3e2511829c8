package granary.testbed.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import granary.protocol.transaction.Operation.Transfer;
import granary.runtime.SetupException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadGeneratorTest {
    private static final int ACCOUNTS = 10_000;
    private static final LoadShape STEADY = new LoadShape(10_000, 10, List.of(), List.of());

    @Test
    void aSeedGivesOneLoad() {
        assertThat(transfers(generate(STEADY, 1))).isEqualTo(transfers(generate(STEADY, 1)));
        assertThat(generate(STEADY, 1).atMicros(9))
                .isNotEqualTo(generate(STEADY, 2).atMicros(9));
    }

    @Test
    void aPayingMemberSendsTheWholeRateFromAccountsThatExist() {
        Load load = new LoadGenerator(ACCOUNTS, 1).generate(STEADY, 1_000_000, OptionalInt.of(44));

        assertThat(transfers(load))
                .hasSizeBetween(98_000, 102_000)
                .allMatch(transfer -> transfer.from() % 45 == 44 && transfer.from() < ACCOUNTS);
        assertThatThrownBy(() -> new LoadGenerator(ACCOUNTS, 1).generate(STEADY, 1, OptionalInt.of(45)))
                .hasMessageContaining("member 45");
    }

    @Test
    void arrivalsArePoisson() {
        Load load = generate(STEADY, 1);

        long gapsAboveTheMean = IntStream.range(1, load.rows())
                .filter(row -> load.atMicros(row) - load.atMicros(row - 1) > 100)
                .count();
        assertThat(load.rows()).isCloseTo(100_000, withinPercentage(2));
        assertThat((double) gapsAboveTheMean / load.rows()).isCloseTo(1 / Math.E, withinPercentage(3));
    }

    @Test
    void accountsFollowZipfsLawAndTheHottestHaveDifferentMembers() {
        var random = new SplittableRandom(3);
        var popularity = new ZipfSampler(ACCOUNTS, ZipfSampler.Law.ZIPF, random);
        int draws = 1_000_000;
        int[] counts = new int[ACCOUNTS];
        IntStream.range(0, draws).forEach(_ -> counts[popularity.draw(random)]++);

        List<Integer> byRank = IntStream.range(0, ACCOUNTS)
                .boxed()
                .sorted(Comparator.comparingInt(account -> -counts[account]))
                .toList();
        double harmonic = IntStream.rangeClosed(1, ACCOUNTS)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        for (int rank : new int[] {1, 2, 3, 10, 100}) {
            assertThat((double) counts[byRank.get(rank - 1)]).isCloseTo(draws / harmonic / rank, withinPercentage(5));
        }
        assertThat(byRank.stream().limit(20).map(account -> account % 45)).doesNotHaveDuplicates();
        assertThat(byRank.subList(0, 20)).anyMatch(account -> account > ACCOUNTS / 2);
    }

    @Test
    void everyTransferCanSettleFromASmallOpeningBalance() {
        long[] balances = new long[ACCOUNTS];
        Arrays.fill(balances, 50_000);

        for (Transfer transfer : transfers(new LoadGenerator(ACCOUNTS, 1).generate(STEADY, 50_000))) {
            balances[(int) transfer.from()] -= transfer.amount();
            assertThat(transfer.amount() > 0 && transfer.from() != transfer.to())
                    .isTrue();
        }
        assertThat(Arrays.stream(balances).min().orElseThrow()).isNotNegative();
    }

    @Test
    void burstsReplaceTheRateAndADumpComesOnTop() {
        var shape = new LoadShape(
                1000,
                10,
                List.of(LoadShape.Burst.parse("2:1:20000"), LoadShape.Burst.parse("8:5:0")),
                List.of(LoadShape.Dump.parse("5:7:3000")));
        Load load = generate(shape, 1);

        assertThat(rowsBetween(load, 0, 2_000_000).count()).isCloseTo(2000, withinPercentage(10));
        assertThat(rowsBetween(load, 2_000_000, 3_000_000).count()).isCloseTo(20_000, withinPercentage(3));
        assertThat(rowsBetween(load, 5_000_000, 5_000_001).filter(row -> load.member(row) == 7))
                .hasSize(3000);
        assertThat(load.lastMicros()).isLessThan(8_000_000);
        assertThat(IntStream.range(0, load.rows()).mapToLong(load::atMicros)).isSorted();
    }

    @Test
    void refusesShapesThatMakeNoSense() {
        assertThatThrownBy(() -> LoadShape.Burst.parse("1:2")).isInstanceOf(SetupException.class);
        assertThatThrownBy(() -> LoadShape.Dump.parse("1:45:10")).isInstanceOf(SetupException.class);
        assertThatThrownBy(() -> new LoadShape(Double.NaN, 1, List.of(), List.of()))
                .isInstanceOf(SetupException.class);
        assertThatThrownBy(() -> new LoadShape(1, 5, List.of(), List.of(LoadShape.Dump.parse("5:0:1"))))
                .isInstanceOf(SetupException.class);
    }

    @Test
    void theWarmUpClimbsToItsRateAndUndoesEachTransferAfterIt() {
        Load load = new LoadGenerator(ACCOUNTS, 1).warmUp(4000, 30);

        assertThat(rowsBetween(load, 0, 1_000_000).count()).isLessThan(400);
        assertThat(rowsBetween(load, 25_000_000, 30_000_000).count()).isCloseTo(20_000, withinPercentage(5));
        assertThat(IntStream.range(0, load.rows()).filter(row -> load.links().awaited(row) != IdLinks.NO_ROW))
                .hasSizeGreaterThan(load.rows() * 2 / 5)
                .allMatch(row -> {
                    Transfer there = load.transfer(load.links().awaited(row));
                    return load.transfer(row).equals(new Transfer(there.to(), there.from(), there.amount()));
                });
    }

    private static Load generate(LoadShape shape, long seed) {
        return new LoadGenerator(ACCOUNTS, seed).generate(shape, 1_000_000_000_000L);
    }

    private static List<Transfer> transfers(Load load) {
        return IntStream.range(0, load.rows()).mapToObj(load::transfer).toList();
    }

    private static IntStream rowsBetween(Load load, long fromMicros, long toMicros) {
        return IntStream.range(0, load.rows())
                .filter(row -> load.atMicros(row) >= fromMicros && load.atMicros(row) < toMicros);
    }
}
