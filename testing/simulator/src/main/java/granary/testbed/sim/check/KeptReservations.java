package granary.testbed.sim.check;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.Reservations;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.MemberId;
import granary.testbed.sim.Violation;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The final chain never overdraws a bucket, and every block states truly what it leaves in them. The sums here are kept
 * from genesis on, as levels and by the block, and use none of the protocol's arithmetic or constants. Levels are in
 * thousandths of a unit.
 */
final class KeptReservations {
    private static final long BATCH_UNITS = 1_024;

    private Capacity capacity;
    private long[] levels;
    private long spare;
    private long timeMillis;

    KeptReservations(Genesis genesis) {
        capacity = genesis.capacity();
        spare = 1000 * blockUnits();
        timeMillis = genesis.createdMillis();
        levels = IntStream.range(0, genesis.members().size())
                .mapToLong(this::depthOf)
                .toArray();
    }

    void onFinal(Block block) {
        refill(block.header().timeMillis() - timeMillis);
        timeMillis = block.header().timeMillis();
        if (block.isOfRecovery()) {
            Arrays.setAll(levels, this::depthOf);
            spare = 1000 * blockUnits();
        }
        long units = 0;
        long spareBefore = spare;
        for (BatchHeader batch : block.batches()) {
            long weight = Math.max(16, Math.max(batch.work(), (batch.length() + 511) / 512));
            units += weight;
            if (batch.disperser() instanceof MemberId(int member)) {
                long reserved = Math.clamp(levels[member], 0, 1000 * weight);
                levels[member] -= reserved;
                spare -= 1000 * weight - reserved;
            } else {
                spare -= 1000 * weight;
            }
        }

        Violation.unless(
                units <= blockUnits() && (spare >= 0 || spare == spareBefore),
                () -> "block " + block.height() + " overdraws the reservations");
        Violation.unless(
                isStatedBy(block.reservations()),
                () -> "block " + block.height() + " misstates the reservations as " + block.reservations());
        block.amendment()
                .ifPresent(enacted -> changeTo(enacted.charter().terms().capacity()));
    }

    /** What a member has drawn stays drawn, so a bucket that has become shallower may be in debt. */
    private void changeTo(Capacity next) {
        Arrays.setAll(levels, member -> levels[member] - depthOf(member));
        spare -= 1000 * blockUnits();
        capacity = next;
        spare += 1000 * blockUnits();
        levels = Arrays.copyOf(levels, next.reservations().size());
        Arrays.setAll(levels, member -> levels[member] + depthOf(member));
    }

    private void refill(long millis) {
        long before = Arrays.stream(levels).sum();
        Arrays.setAll(
                levels,
                member -> Math.min(
                        depthOf(member),
                        levels[member] + millis * capacity.reservations().get(member)));
        long toMembers = Arrays.stream(levels).sum() - before;
        spare = Math.min(1000 * blockUnits(), spare + millis * capacity.perSecond() - toMembers);
    }

    private boolean isStatedBy(Reservations stated) {
        List<Integer> deficits = stated.memberDeficits();
        return spare + stated.spareDeficit() == 1000 * blockUnits()
                && deficits.size() <= levels.length
                && IntStream.range(0, levels.length)
                        .allMatch(member -> levels[member] + (member < deficits.size() ? deficits.get(member) : 0)
                                == depthOf(member));
    }

    private long blockUnits() {
        return Math.max(16_384, 16_384L * capacity.perSecond() / 70_000);
    }

    /** Two seconds of the member's rate, and at least one batch. */
    private long depthOf(int member) {
        return 1000 * Math.max(BATCH_UNITS, 2L * capacity.reservations().get(member));
    }
}
