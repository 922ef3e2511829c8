package granary.testbed.sim.load;

import granary.protocol.genesis.NodeId;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimWorld;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Replaces simulated nodes. All that are named together, or while an amendment is pending, share the next one. */
final class SimReplacements {
    private static final long GATHER_MILLIS = 10;

    private final SimWorld world;
    private final Set<NodeId> due = new TreeSet<>();
    private @Nullable SimAmendment last;

    SimReplacements(SimWorld world) {
        this.world = world;
    }

    void replace(NodeId seat) {
        if (due.isEmpty()) {
            world.after(GATHER_MILLIS, this::amend);
        }
        due.add(seat);
    }

    private void amend() {
        if (last != null && !last.isEnacted()) {
            world.after(GATHER_MILLIS, this::amend);
            return;
        }
        var amendment = new SimAmendment(world);
        due.forEach(seat -> amendment.replace(seat, LoadRun.programOf(seat, world.keys())));
        due.clear();
        last = amendment.begin();
    }
}
