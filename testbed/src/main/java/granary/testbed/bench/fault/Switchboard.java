package granary.testbed.bench.fault;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.testbed.liar.Plot;
import granary.testbed.liar.PlotFile;
import java.nio.file.Path;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** Reaches the switches inside nodes that the testbed launched. Each node with a switch on is told of all the others, and of the lying members. */
public final class Switchboard {
    private final Function<NodeId, Path> dataDirs;
    private final AtomicReference<Plot> wanted = new AtomicReference<>(Plot.NONE);
    private Plot written = Plot.NONE;

    public Switchboard(Function<NodeId, Path> dataDirs) {
        this.dataDirs = dataDirs;
    }

    /** Leaves exactly these switches on, whether or not a node is running. Safe to call from many threads. */
    public void set(Principal owner, SortedSet<String> switches) {
        wanted.updateAndGet(plot -> plot.with(owner, switches));
        write();
    }

    /** For the lying members, whose clients run in this process. */
    public Plot plot() {
        return Objects.requireNonNull(wanted.get());
    }

    /** A fault strikes its nodes all at once, so one round of writing mostly serves many callers. */
    private synchronized void write() {
        Plot plot = plot();
        if (!plot.equals(written)) {
            var readers = new TreeSet<>(plot.nodes());
            readers.addAll(written.nodes());
            readers.forEach(node -> new PlotFile(dataDirs.apply(node)).write(plot));
            written = plot;
        }
    }
}
