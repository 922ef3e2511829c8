package granary.protocol.chain;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockBudgetTest {
    private static final Capacity THREE_MEMBERS = new Capacity(10_000, List.of(1000, 2000, 100), List.of(0, 0, 0));
    private static final Principal SHARED = NodeId.storage(0);
    private static final int BLOCKS = 120;

    @Property(tries = 100)
    void noStretchOfAValidChainWeighsMoreThanItsBound(@ForAll long seed) {
        var random = new Random(seed);
        Capacity capacity = anyCapacity(random);
        long[] times = new long[BLOCKS + 1];
        long[] weights = new long[BLOCKS + 1];
        Reservations levels = Reservations.FULL;

        for (int height = 1; height <= BLOCKS; height++) {
            long elapsedMillis = random.nextInt(20) == 0 ? random.nextLong(60_000) : 1 + random.nextInt(200);
            times[height] = times[height - 1] + elapsedMillis;
            var budget = new BlockBudget(capacity, levels, elapsedMillis);
            grab(budget, capacity, 0, random);
            levels = LayoutReader.decode(budget.closing().encode(), Reservations::read);
            weights[height] = budget.weight();
            assertThat(budget.weight()).isLessThanOrEqualTo(Block.STANDARD_WEIGHT);
        }

        for (int first = 1; first <= BLOCKS; first++) {
            long weight = 0;
            long leastSlack = Long.MAX_VALUE;
            for (int last = first; last <= BLOCKS; last++) {
                weight += weights[last];
                long bound = BlockBudget.maxWeightWithin(capacity, times[last] - times[first]);
                leastSlack = Math.min(leastSlack, bound - weight);
            }
            assertThat(leastSlack).as("the slack from block %d on", first).isNotNegative();
        }
    }

    /** Member 0 spends what its rate has yielded, in bursts up to its depth, while the others take all that they can. */
    @Property(tries = 100)
    void aMemberWithinItsReservationIsAlwaysAllowed(@ForAll long seed) {
        var random = new Random(seed);
        Capacity capacity = anyCapacity(random);
        int rate = capacity.reservations().getFirst();
        long depth = 1000 * Math.max(1024, 2L * rate);
        long earned = depth;
        Reservations levels = Reservations.FULL;

        for (int height = 1; height <= BLOCKS; height++) {
            long elapsedMillis = 1 + random.nextInt(400);
            earned = Math.min(depth, earned + rate * elapsedMillis);
            var budget = new BlockBudget(capacity, levels, elapsedMillis);
            int weight = (int) Math.min(BatchHeader.MAX_WEIGHT, earned / 1000);
            if (weight >= BatchHeader.MIN_WEIGHT && random.nextInt(3) > 0) {
                BatchHeader batch = batch(new MemberId(0), weight);
                assertThat(budget.reserves(batch)).isTrue();
                assertThat(budget.chargeAll(List.of(batch))).isTrue();
                assertThat(budget.spareWeight()).isZero();
                earned -= 1000L * weight;
            }
            grab(budget, capacity, 1, random);
            levels = budget.closing();
        }
    }

    @Test
    void aBatchDrawsOnItsReservationFirstAndOnTheSpareForTheRest() {
        var budget = new BlockBudget(THREE_MEMBERS, Reservations.FULL, 100);
        BatchHeader batch = batch(new MemberId(0), 900);

        budget.chargeAll(List.of(batch, batch));
        assertThat(budget.closing()).isEqualTo(new Reservations(0, List.of(1_800_000)));
        assertThat(budget.reserves(batch)).isFalse();

        budget.chargeAll(List.of(batch, batch(SHARED, 1)));
        assertThat(budget.closing()).isEqualTo(new Reservations(716_000, List.of(2_000_000)));
        assertThat(budget.spareWeight()).isPositive();
    }

    @Test
    void theSpareGetsOnlyWhatTheReservationsLeave() {
        var drained = new Reservations(16_384_000, List.of(2_000_000, 50_000));
        var budget = new BlockBudget(THREE_MEMBERS, drained, 100);

        assertThat(budget.closing()).isEqualTo(new Reservations(16_384_000 - 850_000, List.of(1_900_000)));
        assertThat(budget.allows(batch(SHARED, 850))).isTrue();
        assertThat(budget.allows(batch(SHARED, 851))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"20000, 16", "70000, 16", "140000, 32", "700000, 160"})
    void aBlocksWeightIsCappedByTheCapacityThoughItsReservationsAreNot(int perSecond, int batches) {
        var budget = new BlockBudget(
                new Capacity(perSecond, List.of(perSecond), List.of(0)), Reservations.FULL, Long.MAX_VALUE);

        assertThat(budget.chargeAll(Collections.nCopies(batches, batch(new MemberId(0), 1024))))
                .isTrue();
        assertThat(budget.allows(batch(new MemberId(0), 1))).isFalse();
        assertThat(budget.reserves(batch(new MemberId(0), 1))).isFalse();
    }

    @Test
    void theDebtThatALoweredCapacityLeavesInTheSpareHoldsUpNoReservation() {
        var budget = new BlockBudget(THREE_MEMBERS, new Reservations(100_000_000, List.of()), 100);

        assertThat(budget.allows(batch(SHARED, 1))).isFalse();
        assertThat(budget.allows(batch(new MemberId(0), 1000))).isTrue();
    }

    private static Capacity anyCapacity(Random random) {
        int members = 1 + random.nextInt(8);
        List<Integer> reservations = random.ints(members, 1, 4000).boxed().toList();
        int reserved = reservations.stream().mapToInt(Integer::intValue).sum();
        return new Capacity(
                reserved + random.nextInt(2) * random.nextInt(5000), reservations, Collections.nCopies(members, 0));
    }

    /** The shared lane and the members from this one on take whatever the budget allows. */
    private static void grab(BlockBudget budget, Capacity capacity, int firstMember, Random random) {
        int members = capacity.reservations().size();
        for (int tries = 0; tries < 100; tries++) {
            int lane = random.nextInt(firstMember, members + 1);
            BatchHeader batch =
                    batch(lane == members ? SHARED : new MemberId(lane), 1 + random.nextInt(1024 >> (tries / 15)));
            if (budget.allows(batch)) {
                budget.charge(batch);
            }
        }
    }

    private static BatchHeader batch(Principal lane, int work) {
        return new BatchHeader(lane, 100, work, Hash.ZERO, 0, 1);
    }
}
