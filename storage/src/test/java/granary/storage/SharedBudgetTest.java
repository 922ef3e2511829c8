package granary.storage;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.BatchHeader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dispersers offer steady loads for ten seconds. Rates are in transfers of 500 bytes a second. */
class SharedBudgetTest {
    private static final int SECONDS = 10;
    private static final int FLOOD = 1_000_000;
    private static final long FREE = BackPressure.FREE_BYTES_PER_SECOND;
    private static final long SLOWED = BackPressure.SLOWED_BYTES_PER_SECOND;

    private final Map<Integer, Integer> offeredByRank = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void twoDispersersCanCarryThreeTimesThePeak(int rank) {
        IntStream.range(0, 4).forEach(preferred -> offeredByRank.put(preferred, 100));
        offeredByRank.put(rank, 60_000);
        offeredByRank.put(rank + 1, 60_000);

        assertThat(admitted(FREE)).containsEntry(rank, 60_000L).containsEntry(rank + 1, 60_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {10_000, 25_000, 37_000})
    void slowingNeverCutsIntoThePeakHoweverUnevenlyItIsSpread(int atFirst) {
        offeredByRank.put(0, atFirst);
        IntStream.range(1, 4).forEach(rank -> offeredByRank.put(rank, (40_000 - atFirst) / 3));

        assertThat(total(admitted(SLOWED))).isEqualTo(40_000);
    }

    @Test
    void floodersWhoseBatchesAreFarApartStillShareOneBudget() {
        IntStream.range(0, 4).forEach(rank -> offeredByRank.put(rank, 10_000));
        IntStream.range(40, 60).forEach(rank -> offeredByRank.put(rank, BatchHeader.MAX_LENGTH / 500 * 100));

        // Each may start with a second's burst and one batch on credit.
        assertThat(total(admitted(SLOWED)) * 500).isLessThan(SLOWED * 3 / 2);
    }

    @Test
    void twentyFloodersTakeNothingFromThePreferredAndStayNearTheTotal() {
        IntStream.range(0, 4).forEach(rank -> offeredByRank.put(rank, 10_000));
        IntStream.range(40, 60).forEach(rank -> offeredByRank.put(rank, FLOOD));

        Map<Integer, Long> admitted = admitted(FREE);

        assertThat(IntStream.range(0, 4).mapToObj(admitted::get)).containsOnly(10_000L);
        assertThat(total(admitted) * 500).isLessThan(FREE * 5 / 4);
    }

    @ParameterizedTest
    @ValueSource(longs = {FREE, SLOWED})
    void aFlooderAtTheTopGivesWayToWhoeverClientsFellBackTo(long totalPerSecond) {
        offeredByRank.put(0, FLOOD);
        List.of(1, 2, 3, 40).forEach(rank -> offeredByRank.put(rank, 9000));

        Map<Integer, Long> admitted = admitted(totalPerSecond);

        assertThat(Stream.of(1, 2, 3, 40).map(admitted::get)).containsOnly(9000L);
    }

    @Test
    void aFlooderAtTheTopCannotPushTheOthersBelowThePeakEvenWhileSlowed() {
        offeredByRank.put(0, FLOOD);
        List.of(1, 2, 3, 40).forEach(rank -> offeredByRank.put(rank, 10_000));

        Map<Integer, Long> admitted = admitted(SLOWED);

        assertThat(total(admitted) - admitted.get(0)).isEqualTo(40_000);
    }

    @Test
    void dispersersHeldToTheFloorKeepNoShareFromTheOthers() {
        var clock = new Fixture();
        var budget = new SharedBudget(Fixture.GENESIS, clock, 1, 15);
        var admitted = new int[21];
        for (int step = 0; step < SECONDS * 10; step++) {
            for (int rank = 0; rank <= 20; rank++) {
                if (budget.waitMillis(Fixture.ranked(rank), rank < 20 ? 0 : Quotas.BATCHES_PER_SECOND) == 0) {
                    budget.spend(Fixture.ranked(rank), 1);
                    admitted[rank]++;
                }
            }
            clock.advance(100);
        }

        assertThat(admitted[20]).isGreaterThan(SECONDS * 9);
    }

    private Map<Integer, Long> admitted(long totalPerSecond) {
        var clock = new Fixture();
        var budget = new SharedBudget(Fixture.GENESIS, clock, 64_000, FREE / 2);
        var admitted = new TreeMap<Integer, Long>();
        for (int step = 0; step < SECONDS * 100; step++) {
            offeredByRank.forEach((rank, perSecond) -> {
                if (budget.waitMillis(Fixture.ranked(rank), totalPerSecond) == 0) {
                    budget.spend(Fixture.ranked(rank), perSecond / 100 * 500L);
                    admitted.merge(rank, perSecond / 100L, Long::sum);
                }
            });
            clock.advance(10);
        }
        admitted.replaceAll((_, transfers) -> transfers / SECONDS);
        return admitted;
    }

    private static long total(Map<Integer, Long> admitted) {
        return admitted.values().stream().mapToLong(Long::longValue).sum();
    }
}
