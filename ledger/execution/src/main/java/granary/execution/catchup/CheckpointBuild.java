package granary.execution.catchup;

import granary.execution.checkpoint.CheckpointFile;
import granary.execution.checkpoint.CheckpointWalk;
import granary.execution.checkpoint.CheckpointWriter;
import granary.execution.ledger.history.LedgerHead;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one checkpoint file in the background, a part at a time, from this node's own ledger or from its peers. */
final class CheckpointBuild {
    /** The rate at which a checkpoint file is written. All executors write theirs at once, beside current blocks. */
    private static final long BYTES_PER_SECOND = 8 << 20;

    /** A checkpoint file is given up once no part has come for this long. */
    private static final long STALL_MILLIS = 30_000;

    /** Obtains a part, and calls back once at most. */
    interface Source {
        void get(int number, CheckpointWalk.Wanted wanted, Consumer<CheckpointWalk.Checked> done);
    }

    private final Host host;
    private final ImmutableFiles files;
    private final Hash network;
    private final LedgerHead head;
    private final CheckpointWalk walk;
    private final Source source;
    private final Consumer<Boolean> ended;
    private @Nullable CheckpointWriter writer;
    private Clock.Timer stall = Clock.Timer.NONE;
    private boolean awaitsPart;
    private boolean abandoned;
    private boolean lackedRoom;

    /** The callback says whether the file has been published. */
    CheckpointBuild(
            Host host, ImmutableFiles files, Epoch epoch, LedgerHead head, Source source, Consumer<Boolean> ended) {
        this.host = host;
        this.files = files;
        this.head = head;
        this.source = source;
        this.ended = ended;
        network = epoch.network();
        walk = new CheckpointWalk(epoch.timing(), head);
    }

    long height() {
        return head.height();
    }

    boolean isAbandoned() {
        return abandoned;
    }

    boolean lackedRoom() {
        return lackedRoom;
    }

    void start() {
        askForPart();
    }

    void abandon() {
        abandoned = true;
        if (awaitsPart) {
            awaitsPart = false;
            stall.cancel();
            end();
        }
    }

    private void askForPart() {
        if (abandoned || walk.isDone()) {
            end();
            return;
        }
        awaitsPart = true;
        stall = host.clock().after(STALL_MILLIS, this::abandon);
        source.get(walk.number(), walk.next(), this::onPart);
    }

    private void onPart(CheckpointWalk.Checked part) {
        if (abandoned) {
            return;
        }
        awaitsPart = false;
        stall.cancel();
        walk.advance(part);
        host.workers().runInBackground(() -> append(part), hadRoom -> {
            lackedRoom = !hadRoom;
            abandoned |= lackedRoom;
            host.clock().after(part.bytes().length() * 1000L / BYTES_PER_SECOND, this::askForPart);
        });
    }

    /** Runs as a task. */
    private boolean append(CheckpointWalk.Checked part) {
        if (!files.hasRoomFor(part.bytes().length())) {
            return false;
        }
        if (writer == null) {
            writer = new CheckpointWriter(files.create(CheckpointFile.nameAt(height())), network, head);
        }
        writer.add(part);
        return true;
    }

    private void end() {
        CheckpointWriter begun = writer;
        boolean complete = !abandoned;
        host.workers().runInBackground(() -> begun != null && close(begun, complete), ended);
    }

    private static boolean close(CheckpointWriter writer, boolean complete) {
        boolean published = complete && writer.publish();
        writer.discard();
        return published;
    }
}
