package granary.execution.prune;

import granary.execution.archive.Archive;
import granary.execution.archive.ClosedResults;
import granary.execution.index.ClosedEntries;
import granary.execution.index.EntryIndex;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Pruning;
import granary.protocol.message.ExecutionMessage.Archived;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.ClosedHistory;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;

/** On an archiver, tells the other executors which volumes they need no longer keep. */
public final class ArchiveAnnouncer {
    /** How often an archiver says what it holds. */
    private static final long NOTICE_MILLIS = 1000;

    private final Host host;
    private final Archive archive;
    private final EntryIndex index;
    private final ClosedHistory closed;
    private final BooleanSupplier isVerified;
    private NodeIdentity identity;
    private long oldVolumes;
    private long dueMillis = Long.MIN_VALUE;
    private boolean searching;

    public ArchiveAnnouncer(
            NodeIdentity identity,
            Host host,
            Archive archive,
            EntryIndex index,
            ClosedHistory closed,
            BooleanSupplier isVerified) {
        this.identity = identity;
        this.host = host;
        this.archive = archive;
        this.index = index;
        this.closed = closed;
        this.isVerified = isVerified;
    }

    public void tick() {
        if (host.clock().steadyMillis() >= dueMillis) {
            dueMillis = host.clock().steadyMillis() + NOTICE_MILLIS;
            search();
        }
    }

    public void enter(NodeIdentity next) {
        identity = next;
        oldVolumes = 0;
    }

    private Pruning pruning() {
        return identity.epoch().terms().pruning();
    }

    /** A node that is not verified may have lost what it has not read, and one that has pruned needs to fetch it again. */
    private boolean holdsAll() {
        return isVerified.getAsBoolean() && archive.gap().isClosed() && archive.excusedHeight() == 0;
    }

    private void search() {
        if (!identity.isSeated()
                || !pruning().archivers().contains(identity.self().index())) {
            return;
        }
        if (!holdsAll()) {
            tell(Archived.NOTHING);
        } else if (!searching) {
            searching = true;
            boolean indexed = index.isKept();
            LongUnaryOperator old = archive.oldVolumes(pruning().keepMillis(), oldVolumes);
            host.workers().runInBackground(() -> filed(old, indexed), this::onFound);
        }
    }

    /** Runs as a task. */
    private Archived filed(LongUnaryOperator old, boolean indexed) {
        long volumes = old.applyAsLong(
                Math.min(closed.firstUnfiled(ClosedChain.KIND), closed.firstUnfiled(ClosedResults.KIND)));
        return new Archived(volumes, indexed && closed.firstUnfiled(ClosedEntries.KIND) >= volumes);
    }

    private void onFound(Archived found) {
        searching = false;
        oldVolumes = found.volumes();
        boolean indexed = found.indexed()
                && index.isWholeThrough(archive.checkpointHeight())
                && closed.damaged().numbersOf(ClosedEntries.KIND).isEmpty();
        tell(holdsAll() ? new Archived(oldVolumes, indexed) : Archived.NOTHING);
    }

    private void tell(Archived notice) {
        identity.others(Layer.EXECUTION).stream()
                .filter(peer -> !pruning().keepsAll(peer) && host.network().hasRoom(peer))
                .forEach(peer -> host.network().send(peer, notice));
    }
}
