package granary.testbed.sim.search;

import granary.protocol.genesis.Genesis;
import granary.testbed.bench.fault.FaultAction;
import granary.testbed.bench.fault.LieFault;
import granary.testbed.bench.fault.LinkFault;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.cost.Hardware;
import granary.testbed.sim.load.LoadPlan;
import granary.testbed.sim.load.LoadRun;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws attacks and changes them a little, knowing genesis, the leaders' order and whom each client turns to. */
final class AttackMutator {
    private static final List<NodeFault> FAULTS = List.of(NodeFault.KILL, NodeFault.PAUSE, NodeFault.ISOLATE);
    private static final long FOR_EVER_MILLIS = 1_000_000_000;

    /** A client goes back to its disperser when nothing has been late for this long. */
    private static final long CALM_MILLIS = 30_000;

    private final Genesis genesis;
    private final RandomGenerator random;
    private final long loadMillis;

    /** Slowing a link that is shared would strike honest nodes too, and so exceed the limits. */
    private final boolean ownLinks;

    AttackMutator(Genesis genesis, LoadPlan plan, RandomGenerator random) {
        this.genesis = genesis;
        this.random = random;
        loadMillis = plan.seconds() * 1000L;
        ownLinks = !(plan.hardware().sharing() instanceof Hardware.Sharing.Machines);
    }

    /** Every party does something, since an attack on one layer may prepare the ground for one on another. */
    Attack draw() {
        var attack = new Attack(Map.of(), List.of());
        for (ParticipantKind party : ParticipantKind.values()) {
            attack = attack.seated(party, seats(party)).with(move(party));
        }
        return attack.with(move(ParticipantKind.STORAGE));
    }

    /** A run is dear, so a mutant may differ in up to three ways. */
    Attack mutate(Attack parent, Attack mate) {
        Attack attack = parent;
        for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
            attack = changeOnce(attack, mate);
        }
        return attack;
    }

    private Attack changeOnce(Attack attack, Attack mate) {
        ParticipantKind party = pick(List.of(ParticipantKind.values()));
        if (attack.moves().isEmpty()) {
            return attack.with(move(party));
        }
        AttackMove move = pick(attack.moves());
        Attack rest = attack.without(move);
        return switch (random.nextInt(10)) {
            case 0 -> attack.seated(ParticipantKind.ORDERING, seats(ParticipantKind.ORDERING));
            case 1 -> attack.seated(party, seats(party));
            case 2 -> attack.crossedWith(mate, party);
            case 3 -> attack.with(move(party));
            case 4 -> rest;
            case 5 -> rest.with(move.doing(action(move.party())));
            case 6 -> rest.with(shared(move));
            case 7 -> rest.with(move.in(rhythm()));
            default -> rest.with(move.doing(retuned(move)));
        };
    }

    private List<Integer> seats(ParticipantKind party) {
        int size = party.size(genesis);
        int count = party.mostFaulty(genesis);
        if (party == ParticipantKind.ORDERING) {
            return viewsInARow(count);
        }
        // Sparing a disperser keeps its members on the shortcut, where they meet other lies than in their own lanes.
        int first = party == ParticipantKind.STORAGE && random.nextBoolean() ? 0 : random.nextInt(size);
        return IntStream.range(first, first + count)
                .mapToObj(seat -> seat % size)
                .toList();
    }

    /** Consecutive views, at about a time when the load is on. A view then takes a tick or more. */
    private List<Integer> viewsInARow(int count) {
        int first = Math.toIntExact((LoadRun.ZERO_AT_MILLIS - LoadRun.LOAD_AT_MILLIS + random.nextLong(loadMillis))
                / genesis.timing().tickMillis());
        return IntStream.range(first, first + count).boxed().toList();
    }

    private AttackMove move(ParticipantKind party) {
        var move = new AttackMove(party, action(party), 0, party.mostFaulty(genesis), rhythm());
        return random.nextInt(5) == 0 ? shared(move) : move;
    }

    /** All of the seats, or those on one side of a cut, which leaves the others free for another move. */
    private AttackMove shared(AttackMove move) {
        int count = move.party().mostFaulty(genesis);
        int cut = random.nextInt(count);
        return random.nextBoolean() ? move.by(0, cut + 1) : move.by(cut, count);
    }

    private FaultAction action(ParticipantKind party) {
        if (party != ParticipantKind.MEMBERS && random.nextInt(7) == 0) {
            return ownLinks && random.nextBoolean()
                    ? new LinkFault.Delay(random.nextLong(1, genesis.timing().receiptDeadlineMillis()))
                    : pick(FAULTS);
        }
        List<Lie> lies = party.lies();
        return new LieFault(Tactic.draw(pick(lies), random));
    }

    /** The same lie in another variant, or a little later or harder, which finds the edge of a deadline. */
    private FaultAction retuned(AttackMove move) {
        return switch (move.action()) {
            case LieFault(Tactic tactic)
            when random.nextInt(3) == 0 ->
                new LieFault(Tactic.draw(tactic.lie(), random).at(tactic.percent()));
            case LieFault(Tactic tactic) -> new LieFault(tactic.at(Math.clamp(nudged(tactic.percent()), 1, 400)));
            case LinkFault.Delay(long millis) -> new LinkFault.Delay(nudged(millis));
            default -> action(move.party());
        };
    }

    private long nudged(long figure) {
        return Math.max(1, figure * random.nextInt(70, 151) / 100);
    }

    /** At time 0 the clients are on their shortcuts, as they are after a calm. A long run can also wait one out. */
    private AttackMove.Rhythm rhythm() {
        long deadline = genesis.timing().receiptDeadlineMillis();
        long start = random.nextBoolean() ? 0 : random.nextLong(loadMillis * 2 / 3);
        long on = random.nextLong(deadline / 2, 4 * deadline);
        return switch (random.nextInt(loadMillis > CALM_MILLIS ? 6 : 5)) {
            case 4 -> new AttackMove.Rhythm(start, on, random.nextLong(deadline / 2, 3 * deadline));
            case 5 -> new AttackMove.Rhythm(start, on, CALM_MILLIS + random.nextLong(3 * deadline));
            default -> new AttackMove.Rhythm(start, FOR_EVER_MILLIS, 0);
        };
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
