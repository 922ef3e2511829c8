package granary.testbed.sim.chaos;

import granary.protocol.genesis.Layer;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * A liar that changes seats. The owner of its seat takes that back on an empty disk, which counts among the layer's
 * faults until the node is ready. The liar takes another seat as soon as the layer can afford it.
 *
 * <p>It leaves the key behind, and tells no lie whose signatures would outlast its stay. False roots, conflicting votes
 * and postdated acknowledgements stay valid, so those of several seats would add up to more than a third.
 */
final class MovingLiar {
    private static final List<Lie> PASSING_LIES = List.of(
            Lie.WITHHOLD,
            Lie.CORRUPT,
            Lie.SIGN_WITHOUT_STORING,
            Lie.DISPERSER_WITHHOLD,
            Lie.BAD_ENCODING,
            Lie.SILENT,
            Lie.CENSOR,
            Lie.SLOW_LEADER,
            Lie.STALL,
            Lie.STALE_READ,
            Lie.BAD_SNAPSHOT);

    private static final long LOOK_AGAIN_MILLIS = 50;

    private MovingLiar() {}

    static void conspire(ChaosContext chaos, Layer layer) {
        chaos.spend(layer, seat -> take(chaos, seat));
    }

    private static void take(ChaosContext chaos, SimNode seat) {
        chaos.record("seat-taken", seat);
        chaos.borrowedSeats().add(seat);
        Lie lie = chaos.oneOf(
                PASSING_LIES.stream().filter(one -> seat.isIn(one.layer())).toList());
        chaos.adversary().begin(Tactic.draw(lie, chaos.random()), seat);
        var rules = new ArrayList<SimNetwork.Rule>();
        if (chaos.random().nextBoolean()) {
            rules.add(LateAnswerer.possess(chaos, List.of(seat)));
        }
        if (chaos.random().nextBoolean()) {
            rules.add(PrivateFinalizer.withholdVotes(chaos, List.of(seat)));
        }
        chaos.later(chaos.random().nextLong(300, 3_000), () -> {
            chaos.record("seat-given-back", seat);
            rules.forEach(SimNetwork.Rule::lift);
            // Switches belong to seats, so the node may also have inherited the lies of one that it replaced.
            chaos.adversary().end(lie, seat);
            chaos.adversary().setSwitches(seat, new TreeSet<>());
            chaos.borrowedSeats().remove(seat);
            seat.reclaim();
            moveOn(chaos, seat);
        });
    }

    private static void moveOn(ChaosContext chaos, SimNode left) {
        List<SimNode> others = chaos.budget().affordable(left.id().layer()).stream()
                .filter(seat -> !seat.equals(left))
                .toList();
        if (others.isEmpty()) {
            chaos.later(LOOK_AGAIN_MILLIS, () -> moveOn(chaos, left));
        } else {
            chaos.count("seat-changed");
            take(chaos, chaos.oneOf(others));
        }
    }
}
