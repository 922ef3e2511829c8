package granary.testbed.sim.ledger;

import granary.protocol.port.NodeMachine;
import granary.testbed.liar.Lie;
import granary.testbed.liar.Plot;
import granary.testbed.liar.Turncoat;
import granary.testbed.liar.Vigour;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.World;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** The liars of a simulated world, and the plot that they share. */
public final class Conspiracy {
    private final World world;
    private final Vigour vigour;
    private final Set<SimNode> enlisted = new HashSet<>();
    private Plot plot = Plot.NONE;

    public Conspiracy(World world) {
        this(world, Vigour.SIMULATED);
    }

    public Conspiracy(World world, Vigour vigour) {
        this.vigour = vigour;
        this.world = world;
    }

    /** Gives a node its switches, and restarts it if it is running. It stays honest until it is told to lie. */
    public void enlist(SimNode node) {
        if (enlisted.add(node)) {
            node.wrap(program -> (identity, host, disk) -> new Turncoat(identity, host, () -> plot, vigour, tapped ->
                    (NodeMachine) program.create(identity, tapped, disk)));
            if (node.isUp()) {
                node.restart();
            }
        }
    }

    /** The node counts as faulty from now on, even after the lie has ended. */
    public void begin(Lie lie, SimNode node) {
        node.markFaulty();
        turn(node, lie.switchName(), true);
    }

    public void end(Lie lie, SimNode node) {
        turn(node, lie.switchName(), false);
    }

    public void setIsolated(SimNode node, boolean isolated) {
        turn(node, Plot.ISOLATE, isolated);
    }

    /** Replaces all the switches of a node. They have an effect only if it is enlisted. */
    public void setSwitches(SimNode node, SortedSet<String> switches) {
        plot = plot.with(node.id(), switches);
    }

    public long told(Lie lie) {
        return world.nodes().stream()
                .mapToLong(node -> node.monitor().figure(lie.toldFigure()))
                .sum();
    }

    /** How often honest nodes and clients have met it, by its {@link Lie#caughtFigures}. */
    public long caught(Lie lie) {
        return world.processes().stream()
                .filter(SimProcess::isHonest)
                .flatMapToLong(process -> lie.caughtFigures().stream().mapToLong(process.monitor()::figure))
                .sum();
    }

    private void turn(SimNode node, String name, boolean on) {
        var switches = new TreeSet<>(plot.switchesOf(node.id()));
        switches.remove(name);
        if (on) {
            switches.add(name);
        }
        setSwitches(node, switches);
        world.note(node + " turns " + name + (on ? " on" : " off"));
        enlist(node);
    }
}
