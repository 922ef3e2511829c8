package granary.testbed.sim.chaos;

import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.Role;
import granary.protocol.genesis.Terms;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The members amend the charter during a storm, one amendment at a time, and delete each leaver's disk as soon as it says
 * that it has retired. They draw from a random stream of their own, so a seed plans the same faults with them as without.
 */
final class ChaosAmendments {
    private static final long LOOK_AGAIN_MILLIS = 50;

    private final ChaosContext chaos;
    private final SimWorld world;
    private final boolean prunes;
    private final int version;
    private final RandomGenerator random;
    private final List<SimNode> leavers = new ArrayList<>();
    private @Nullable SimAmendment pending;
    private int due;
    private final Optional<ChaosMembers> members;

    ChaosAmendments(ChaosContext chaos, RandomGenerator random, boolean changesMembers, boolean prunes, int version) {
        this.version = version;
        this.prunes = prunes;
        members = changesMembers ? Optional.of(new ChaosMembers(chaos, random)) : Optional.empty();
        this.chaos = chaos;
        this.random = random;
        world = chaos.world();
    }

    void planWithin(long stormMillis) {
        for (int amendments = random.nextInt(1, 5); amendments > 0; amendments--) {
            chaos.later(random.nextLong(stormMillis), () -> due++);
        }
        look();
    }

    /** Begins no further amendment, and waits for the one that is pending. All nodes must be running. */
    void finish() {
        due = 0;
        world.pollUntil(() -> "the pending amendment to be enacted", () -> pending == null);
    }

    /** Waits until every honest leaver that is still running has retired. */
    void awaitRetirements() {
        world.pollUntil(
                () -> leavers + " to retire", () -> leavers.stream().noneMatch(node -> node.isHonest() && node.isUp()));
    }

    private void look() {
        world.after(LOOK_AGAIN_MILLIS, this::look);
        if (pending != null && pending.isEnacted()) {
            chaos.count("epoch");
            members.ifPresent(ChaosMembers::onEnacted);
            leavers.addAll(pending.leavers());
            pending = null;
        }
        for (SimNode leaver : List.copyOf(leavers)) {
            if (leaver.isHonest() && leaver.role() == Role.RETIRED) {
                chaos.record("leaver-deleted", leaver);
                leavers.remove(leaver);
                leaver.replaceDisk(SimDisk.Copy.EMPTY);
            }
        }
        if (pending == null && due > 0) {
            SimAmendment draft = draft();
            propose(members.map(changing -> changing.addTo(draft)).orElse(draft));
        }
    }

    /** Members sign nothing that breaks a rule, such as too many seats for one of them. */
    private void propose(SimAmendment draft) {
        if (world.verifier()
                .charters()
                .refusal(draft.signed(), world.wallMillis())
                .isEmpty()) {
            chaos.record("amendment", draft.newcomers() + " for " + draft.leavers());
            due--;
            pending = draft.begin();
            draft.newcomers().stream()
                    .filter(_ -> random.nextInt(4) == 0)
                    .forEach(node -> chaos.later(random.nextLong(3000), node::restart));
        }
    }

    private SimAmendment draft() {
        Epoch epoch = world.epoch();
        int oneIn = 1 << random.nextInt(5);
        var seats = new ArrayList<>(
                epoch.nodes().stream().filter(_ -> random.nextInt(oneIn) == 0).toList());
        Committee resized = random.nextBoolean() ? epoch.ordering() : epoch.execution();
        int kind = random.nextInt(5);
        if (kind == 0) {
            seats.add(resized.node(resized.size()));
        }
        // A committee that shrank to a lower f could find itself with too many liars.
        boolean shrinks = kind == 1 && resized.size() % 3 != 1;
        seats.removeIf(seat -> shrinks && seat.equals(resized.nodes().getLast()));
        SimAmendment draft = chaos.ledger().replacing(seats);
        draft.change(terms -> terms.withVersion(version));
        if (shrinks) {
            draft.shrink(resized.layer(), resized.size() - 1);
        }
        if (random.nextBoolean()) {
            // A vacant seat counts as faulty for as long as it is vacant, so only those that lie for good are expelled.
            world.nodes().stream()
                    .filter(node -> !node.isHonest() && !chaos.borrowedSeats().contains(node))
                    .map(SimNode::id)
                    .filter(seat -> !seats.contains(seat)
                            && !epoch.dispersers().contains(seat)
                            && !(shrinks && seat.layer() == resized.layer()))
                    .forEach(draft::expel);
        }
        if (prunes) {
            long choice = random.nextLong();
            draft.change(terms -> terms.withPruning(drawPruning(terms, new SplittableRandom(choice))));
        }
        return random.nextInt(3) == 0
                ? draft.change(terms -> terms.withCapacity(drawCapacity(terms.capacity())))
                : draft;
    }

    /** Any honest executors may become the archivers. A new one must sign for the charter, which a liar need not do. */
    private Pruning drawPruning(Terms next, RandomGenerator choice) {
        List<NodeId> liars = world.nodes().stream()
                .filter(node -> !node.isHonest())
                .map(SimNode::id)
                .toList();
        var seats = new ArrayList<>(next.execution().seated());
        seats.removeIf(
                seat -> liars.contains(seat) && !world.epoch().terms().pruning().keepsAll(seat));
        Collections.shuffle(seats, choice);
        return new Pruning(
                seats.stream()
                        .limit(next.execution().faults() + 1L + choice.nextInt(2))
                        .map(NodeId::index)
                        .sorted()
                        .toList(),
                choice.nextInt(3));
    }

    private Capacity drawCapacity(Capacity old) {
        int perSecond = 5000 << random.nextInt(5);
        int count = old.reservations().size();
        List<Integer> reservations =
                random.ints(count, 500, perSecond / count).boxed().toList();
        return new Capacity(perSecond, reservations, old.dispersers())
                .withLimits(
                        random.nextBoolean()
                                ? RecordLimits.STANDARD
                                : new RecordLimits(random.nextInt(12, 24), random.nextInt(1, 4)));
    }
}
