package granary.testbed.bench.fault;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.AdversaryPlanFile;
import java.nio.file.Path;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** Reaches the switches inside nodes that the testbed launched. Each node with a switch on is told of all the others, and of the lying members. */
public final class FaultSwitches {
    private final Function<NodeId, Path> dataDirs;
    private final AtomicReference<AdversaryPlan> wanted = new AtomicReference<>(AdversaryPlan.NONE);
    private AdversaryPlan written = AdversaryPlan.NONE;

    public FaultSwitches(Function<NodeId, Path> dataDirs) {
        this.dataDirs = dataDirs;
    }

    /** Leaves exactly these switches on, whether or not a node is running. Safe to call from many threads. */
    public void set(Principal owner, SortedSet<String> switches) {
        wanted.updateAndGet(adversaryPlan -> adversaryPlan.with(owner, switches));
        write();
    }

    /** For the lying members, whose clients run in this process. */
    public AdversaryPlan adversaryPlan() {
        return Objects.requireNonNull(wanted.get());
    }

    /** A fault strikes its nodes all at once, so one round of writing mostly serves many callers. */
    private synchronized void write() {
        AdversaryPlan adversaryPlan = adversaryPlan();
        if (!adversaryPlan.equals(written)) {
            var readers = new TreeSet<>(adversaryPlan.nodes());
            readers.addAll(written.nodes());
            readers.forEach(node -> new AdversaryPlanFile(dataDirs.apply(node)).write(adversaryPlan));
            written = adversaryPlan;
        }
    }
}
