package granary.testbed.sim.check;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ExecutionMessage.Archived;
import granary.protocol.message.Message;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.volume.FileFloors;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An honest archiver vouches only for volumes whose files it has synced, and an honest executor deletes only volumes for which more than f
 * archivers of its epoch have vouched.
 */
final class ArchivedHistory implements Observer {
    private static final long POLL_MILLIS = 100;
    private static final String RESULTS = "results";

    private record Archiver(long epoch, int seat) {}

    private final SimWorld world;
    private final Map<Archiver, Long> mostVouched = new HashMap<>();
    private final Map<SimNode, Long> checkedFloors = new HashMap<>();

    ArchivedHistory(SimWorld world) {
        this.world = world;
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        if (message instanceof Archived notice && from instanceof SimNode node && node.isHonest()) {
            checkHolds(node, notice.volumes());
        }
    }

    /** A liar's words may be changed on their way, so they count as they arrive. */
    @Override
    public void delivered(SimMessage envelope) {
        if (envelope.message() instanceof Archived notice && envelope.from() instanceof SimNode node) {
            if (mostVouched.isEmpty()) {
                world.after(POLL_MILLIS, this::poll);
            }
            mostVouched.merge(new Archiver(envelope.epoch(), node.id().index()), notice.volumes(), Math::max);
        }
    }

    private static void checkHolds(SimNode archiver, long volumes) {
        Set<Name> synced = archiver.disk().files().durable().keySet();
        for (long volume = 0; volume < volumes; volume++) {
            for (Name file : List.of(new Name("chain", volume), new Name(RESULTS, volume))) {
                Violation.unless(synced.contains(file), () -> archiver + " vouches for " + file + ", which it lacks");
            }
        }
    }

    private void poll() {
        world.after(POLL_MILLIS, this::poll);
        for (SimNode node : world.nodes(Layer.EXECUTION)) {
            long floor = node.isHonest() ? new FileFloors(node.disk().inspect()).floorOver(new Name(RESULTS, 0)) : 0;
            if (floor > checkedFloors.getOrDefault(node, 0L)) {
                checkedFloors.put(node, floor);
                Violation.unless(
                        world.epoch().history().stream().anyMatch(epoch -> wasVouchedFor(epoch, floor)),
                        () -> node + " has deleted " + floor + " volumes on the word of too few archivers");
            }
        }
    }

    private boolean wasVouchedFor(Epoch epoch, long volumes) {
        return epoch.terms().pruning().archivers().stream()
                        .filter(seat -> mostVouched.getOrDefault(new Archiver(epoch.number(), seat), 0L) >= volumes)
                        .count()
                > epoch.execution().faults();
    }
}
