package granary.testbed.sim.chaos;

import granary.protocol.genesis.Layer;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The state that all faults of a chaos run share: whom they may strike, how long they last, and the count of those that
 * really happened.
 */
final class ChaosContext {
    private final Simulation ledger;
    private final Workload workload;
    private final List<Lie> lies;
    private final FaultBudget budget;
    private final SimAdversary adversary;
    private final Set<Runnable> repairs = new LinkedHashSet<>();
    private final SortedMap<String, Long> fired = new TreeMap<>();
    private final Set<SimNode> borrowedSeats = new HashSet<>();

    /** Counts the storms, so that nothing which one storm has put off happens in the next. */
    private int storm;

    private boolean over;

    ChaosContext(Simulation ledger, Workload workload, List<Lie> lies) {
        this.lies = lies;
        this.workload = workload;
        this.ledger = ledger;
        budget = new FaultBudget(ledger);
        adversary = new SimAdversary(ledger.world());
        ledger.world().observe(budget);
    }

    Simulation ledger() {
        return ledger;
    }

    Lie anyLie() {
        return oneOf(lies);
    }

    Workload workload() {
        return workload;
    }

    SimWorld world() {
        return ledger.world();
    }

    RandomGenerator random() {
        return world().random();
    }

    FaultBudget budget() {
        return budget;
    }

    SimAdversary adversary() {
        return adversary;
    }

    /** A lie counts each time that it was really told, not when it was switched on. */
    SortedMap<String, Long> fired() {
        var all = new TreeMap<>(fired);
        for (Lie lie : Lie.values()) {
            long told = adversary.told(lie);
            if (told > 0) {
                all.put("lie:" + lie, told);
            }
        }
        return all;
    }

    void record(String fault, Object victim) {
        count(fault);
        world().note(fault + ": " + victim);
    }

    void count(String event) {
        fired.merge(event, 1L, Long::sum);
    }

    /** Does this later, unless the storm is over by then. */
    void later(long delayMillis, Runnable action) {
        int asked = storm;
        world().after(delayMillis, () -> {
            if (!over && storm == asked) {
                action.run();
            }
        });
    }

    /** Acts just after one of the node's next few votes or signatures has left it. */
    void afterItPromises(SimNode node, Runnable action) {
        var promisesLeft = new AtomicInteger(random().nextInt(1, 12));
        SimNetwork.Rule listening = world().links().rewrite(envelope -> {
            if (envelope.from().equals(node) && isPromise(envelope.message()) && promisesLeft.decrementAndGet() == 0) {
                later(0, action);
            }
            return envelope.message();
        });
        world().after(5_000, listening::lift);
    }

    /** Ends a mishap after a while, or with the storm. */
    void repairLater(String fault, Runnable repair) {
        repairAfter(durationMillis(), fault, repair);
    }

    void repairAfter(long delayMillis, String fault, Runnable repair) {
        Runnable once = () -> {
            world().note("end of " + fault);
            repair.run();
        };
        repairs.add(once);
        later(delayMillis, () -> {
            repairs.remove(once);
            once.run();
        });
    }

    /** Begins another storm after {@link #end}. */
    void resume() {
        over = false;
        storm++;
    }

    void end() {
        over = true;
        repairs.forEach(Runnable::run);
        repairs.clear();
    }

    /** From a blink to longer than the id window, with each order of magnitude about as likely as the next. */
    long durationMillis() {
        return random().nextLong(1, 20L << random().nextInt(2, 10));
    }

    Layer anyLayer() {
        return oneOf(List.of(Layer.values()));
    }

    /** Often the node that the ledger is leaning on just now. */
    SimNode anyNode() {
        return switch (random().nextInt(8)) {
            case 0 -> ledger.leader();
            case 1 -> ledger.disperser(0);
            default -> oneOf(world().nodes(anyLayer()));
        };
    }

    /** One node, or any number of one layer. */
    List<SimNode> someNodes() {
        if (random().nextBoolean()) {
            return List.of(anyNode());
        }
        List<SimNode> layer = world().nodes(anyLayer());
        return someOf(layer, random().nextInt(1, layer.size() + 1));
    }

    /** Takes one node, or many, as far as the layer's budget allows. The action must make its victim count as faulty. */
    void spend(Layer layer, Consumer<SimNode> action) {
        int victims = random().nextBoolean() ? 1 : Math.max(1, budget.left(layer));
        for (int i = 0; i < victims; i++) {
            List<SimNode> affordable = budget.affordable(layer);
            if (!affordable.isEmpty()) {
                action.accept(
                        affordable.contains(ledger.disperser(0)) && random().nextInt(4) == 0
                                ? ledger.disperser(0)
                                : oneOf(affordable));
            }
        }
    }

    /** The layer's liars, with as many new ones as {@link #spend} takes. Those in borrowed seats keep to themselves. */
    List<SimNode> conspirators(Layer layer) {
        var liars = new ArrayList<>(world().nodes(layer));
        liars.removeIf(node -> node.isHonest() || borrowedSeats.contains(node));
        spend(layer, node -> {
            node.markFaulty();
            liars.add(node);
        });
        return liars;
    }

    /** The seats that a {@link MovingLiar} holds now. */
    Set<SimNode> borrowedSeats() {
        return borrowedSeats;
    }

    private static boolean isPromise(Message message) {
        return message instanceof OrderingMessage.Proposal
                || message instanceof OrderingMessage.Cast
                || message instanceof StorageMessage.Acknowledged
                || message instanceof ExecutionMessage.Attested;
    }

    <T> T oneOf(List<T> choices) {
        return choices.get(random().nextInt(choices.size()));
    }

    <T> List<T> someOf(List<T> choices, int count) {
        var shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, random());
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }
}
