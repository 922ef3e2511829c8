package granary.protocol.rows;

import granary.protocol.genesis.Volumes;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.volume.RepairProgress;
import granary.protocol.volume.StartStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Adds to a node's status which files await repair, and how long it will take to get all the history that it lacks. */
public final class HistoryStatus {
    private final Volumes volumes;
    private final ClosedHistory closed;
    private final DamagedFiles damaged;
    private final List<String> neededKinds;
    private final RepairProgress progress;
    private long missing;

    /** The node counts as faulty while a file of one of the needed kinds is damaged. */
    public HistoryStatus(Host host, Volumes volumes, ClosedHistory closed, List<String> neededKinds) {
        this.volumes = volumes;
        this.closed = closed;
        damaged = closed.damaged();
        this.neededKinds = neededKinds;
        progress = new RepairProgress(host, "files of history");
    }

    /** Takes the number of blocks that each kind of history lacks. */
    public void update(long... missingBlocks) {
        long unfetched = LongStream.of(missingBlocks)
                .map(blocks -> Math.ceilDiv(blocks, volumes.blocks()))
                .sum();
        missing = Math.max(unfetched, damaged.count());
        progress.update(missing);
    }

    /** Whether no needed file is known to be damaged, and none can have gone while the node was stopped. */
    public boolean isIntact() {
        return closed.hasReadAll() && !lacksNeededFile();
    }

    /** The layer says whether it has met a loss of its own since the start. */
    public NodeStatus amend(NodeStatus status, boolean hasMetLoss) {
        return StartStatus.amend(withRepairs(status), closed.hasReadAll(), hasMetLoss || closed.hasMetDamage());
    }

    private boolean lacksNeededFile() {
        return neededKinds.stream().anyMatch(kind -> !damaged.numbersOf(kind).isEmpty());
    }

    private NodeStatus withRepairs(NodeStatus status) {
        NavigableSet<ImmutableFiles.Name> lost = damaged.beyondRepair();
        if (status.state() == NodeStatus.State.HALTED || (missing == 0 && damaged.count() == 0 && lost.isEmpty())) {
            return status;
        }
        var parts = new ArrayList<String>();
        if (!status.detail().isEmpty()) {
            parts.add(status.detail());
        }
        List<ImmutableFiles.Name> examples = damaged.examples();
        if (!examples.isEmpty()) {
            parts.add(examples.stream()
                    .map(Object::toString)
                    .collect(Collectors.joining(
                            ", ", "it is repairing ", damaged.count() > examples.size() ? " and others" : "")));
        }
        if (missing > 0 && !parts.isEmpty()) {
            parts.add("in all it " + progress.describe());
        }
        if (!lost.isEmpty()) {
            parts.add("it has lost " + lost.last() + (lost.size() > 1 ? " and others" : "")
                    + ", which its peers cannot supply");
        }
        return new NodeStatus(
                lacksNeededFile() && status.state() == NodeStatus.State.READY
                        ? NodeStatus.State.REFILLING
                        : status.state(),
                status.height(),
                String.join("; ", parts));
    }
}
