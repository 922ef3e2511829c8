package granary.protocol.mark;

import granary.protocol.port.Disk;
import granary.protocol.port.VoteMark;
import granary.protocol.port.VoteMark.Stamp;
import granary.protocol.port.Writes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Syncs votes or echoes so that no copy of the disk that lacks one can pass for the disk. Each sync gets a new stamp, which goes
 * to the disk first and then to the {@link VoteMark}, and only then may the vote or echo leave. A crash between the two leaves a
 * mark that the disk's {@link StampRange} admits. {@code testing/spec/mark.pml} is a model of these rules.
 */
public final class VoteMarker {
    private final Disk disk;
    private final VoteMark mark;
    private final long incarnation;
    private final boolean vouchesForDisk;
    private final List<Runnable> awaitingMark = new ArrayList<>();
    private @Nullable Stamp confirmed;
    private long issuedCount;
    private long syncedCount;
    private boolean writingMark;

    public VoteMarker(Disk disk, long incarnation) {
        this.disk = disk;
        this.incarnation = incarnation;
        mark = disk.voteMark();
        confirmed = mark.found();
        vouchesForDisk = StampRange.on(disk).admits(confirmed);
    }

    /** Whether the mark showed, at this start, that the disk holds every vote or echo that has ever left. */
    public boolean vouchesForDisk() {
        return vouchesForDisk;
    }

    /** This makes the mark vouch for the disk. So unless it does already, the writes must record the loss, as a new fence does. */
    public void sync(Writes writes, Runnable durable) {
        var stamp = new Stamp(incarnation, ++issuedCount);
        var range = new StampRange(Objects.requireNonNullElse(confirmed, stamp), stamp);
        disk.sync(range.putIn(writes), () -> {
            syncedCount = stamp.count();
            awaitingMark.add(durable);
            writeMark();
        });
    }

    /** The syncs that end during one write of the mark share the next. */
    private void writeMark() {
        if (writingMark || awaitingMark.isEmpty()) {
            return;
        }
        var stamp = new Stamp(incarnation, syncedCount);
        List<Runnable> covered = List.copyOf(awaitingMark);
        awaitingMark.clear();
        writingMark = true;
        mark.write(stamp, () -> {
            confirmed = stamp;
            writingMark = false;
            writeMark();
            covered.forEach(Runnable::run);
        });
    }
}
