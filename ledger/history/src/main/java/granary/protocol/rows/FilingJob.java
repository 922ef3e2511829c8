package granary.protocol.rows;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.limit.MeteredDisk;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.volume.BackgroundPace.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The work on one file, which runs as a series of tasks and changes nothing in the database. It examines a damaged file, or
 * tries to adopt one that is already there. Then it copies the rows, syncs them, reads them back, checks them and publishes.
 */
final class FilingJob {
    /** One task of filing reads about this much. */
    private static final int SLICE_BYTES = 1 << 20;

    enum Purpose {
        FILE,
        REPAIR,
        /** The layer lacks some of the rows, so only a file that is already there will do. */
        ADOPT
    }

    enum Ending {
        /** The file is durable, and has passed the check. */
        FILED,
        /** The check has missed some rows. */
        INCOMPLETE,
        /** Some of the rows that were to be copied are damaged. */
        DAMAGED,
        /** The rows have sound checksums, and are false. */
        WRONG,
        /** The file that is there cannot be read just now, and may be sound. */
        UNAVAILABLE,
        NO_ROOM,
        NOT_DUE,
        /** Another file must be repaired first, the draft was torn, or there was nothing to adopt. */
        POSTPONED
    }

    private final TieredDisk disk;
    private final ClosedRows kind;
    private final RowLayout layout;
    private final ImmutableFiles.Name name;
    private final Purpose purpose;
    private final List<RowFile> opened = new ArrayList<>();
    private ImmutableFiles.@Nullable Draft draft;
    private Runnable step;

    /** What follows if the file that is being checked cannot be adopted. It is null during any other step. */
    private @Nullable Runnable unlessAdopted;

    private Bytes fingerprint = FileCatalogue.ANY_FILE;
    private boolean olderIsDamaged;
    private boolean leavesRowsBehind;
    private RowCheck check = RowCheck.NONE;
    private Writes recomputed = new Writes();
    private long sliceBytes;
    private @Nullable Ending ending;
    private String problem = "";

    FilingJob(TieredDisk disk, ClosedRows kind, long number, Purpose purpose) {
        this.disk = disk;
        this.kind = kind;
        this.purpose = purpose;
        layout = kind.layout();
        name = layout.nameOf(number);
        Predicate<Disk> dueness = kind.dueness(number);
        step = () -> begin(dueness.test(disk));
    }

    ClosedRows kind() {
        return kind;
    }

    ImmutableFiles.Name name() {
        return name;
    }

    Purpose purpose() {
        return purpose;
    }

    /** The latest check. */
    RowCheck check() {
        return check;
    }

    Optional<Ending> ending() {
        return Optional.ofNullable(ending);
    }

    /** Whether the file that is replaced may have rows that are nowhere else. */
    boolean leavesRowsBehind() {
        return leavesRowsBehind;
    }

    /** That of the file which has passed the check. */
    Bytes fingerprint() {
        return fingerprint;
    }

    /** Says what was {@link Ending#WRONG}. */
    String problem() {
        return problem;
    }

    Tally lastSlice() {
        var tally = new Tally();
        tally.addBytes(sliceBytes);
        return tally;
    }

    /** Runs as a task. The rows that it returns must be written before the next slice. */
    Writes runSlice() {
        recomputed = new Writes();
        sliceBytes = 0;
        try {
            while (ending == null
                    && sliceBytes < SLICE_BYTES
                    && recomputed.changes().isEmpty()) {
                step.run();
            }
        } catch (LostRowsException e) {
            fail(olderIsDamaged ? Ending.DAMAGED : Ending.POSTPONED);
        } catch (MalformedException | UnreadableDataException e) {
            problem = String.valueOf(e.getMessage());
            fail(Ending.WRONG);
        } catch (DiskDamagedException e) {
            end(Ending.DAMAGED);
            // An examination has found every row that can be fetched again, so nothing will overwrite this one.
            if (purpose == Purpose.REPAIR) {
                throw e;
            }
        }
        return recomputed;
    }

    private void begin(boolean due) {
        if (!due) {
            end(Ending.NOT_DUE);
        } else if (!open(disk.files().open(name)).isAvailable()) {
            end(Ending.UNAVAILABLE);
        } else if (purpose != Purpose.REPAIR) {
            adoptOr(this::copy);
        } else if (open(disk.files().open(name)).hasFingerprint(FileCatalogue.FILED.fingerprintOf(disk, name))) {
            examine();
        } else {
            // It may be a true successor, if the node crashed before it had listed that.
            adoptOr(this::examine);
        }
    }

    private void adoptOr(Runnable otherwise) {
        ImmutableFiles.Reader found = kind.adoptsFiles() ? disk.files().open(name) : null;
        if (found == null) {
            otherwise.run();
        } else {
            unlessAdopted = otherwise;
            RowFile file = open(found);
            runCheck(kind.check(name.number()), file, () -> endWith(file));
        }
    }

    private void examine() {
        runCheck(kind.examination(name.number()), null, this::copy);
    }

    /** The last copy of some rows is never refused for its fingerprint. */
    private void endWith(RowFile checked) {
        fingerprint = kind.isLastCopy() ? FileCatalogue.ANY_FILE : checked.fingerprint();
        end(Ending.FILED);
    }

    private void runCheck(RowCheck next, @Nullable RowFile file, Runnable passed) {
        check = next;
        var view = new CheckedView(disk, layout, name.number(), file);
        step = () -> {
            var rows = new MeteredDisk(view);
            if (!check.step(rows, recomputed)) {
                step = check.foundAll() ? passed : () -> fail(Ending.INCOMPLETE);
            }
            sliceBytes += rows.costBytes();
        };
    }

    private void copy() {
        if (purpose == Purpose.ADOPT) {
            end(Ending.POSTPONED);
            return;
        }
        boolean listed = FileCatalogue.FILED.has(disk, name);
        ImmutableFiles.Reader unlisted =
                !listed && kind.isLastCopy() ? disk.files().open(name) : null;
        open(unlisted);
        RowFile older = listed ? keepOpen(RowFile.listedIn(disk, layout, name.number())) : open(null);
        leavesRowsBehind = unlisted != null;
        Function<byte[], RowFrame> olderFrames = key -> {
            RowFrame frame = older.frameAt(key);
            // Only an examination shows that the database has what a damaged frame held.
            if (!frame.isSound() && listed && purpose != Purpose.REPAIR) {
                olderIsDamaged = true;
                throw new LostRowsException(name);
            }
            leavesRowsBehind |= !frame.isSound() && listed && kind.isLastCopy();
            return frame;
        };
        ImmutableFiles.Draft target = disk.files().create(name);
        draft = target;
        var copy = new RowCopy(disk.database(), layout, name.number(), olderFrames, target);
        // Each slice of copying begins by asking for room.
        sliceBytes = SLICE_BYTES;
        step = () -> {
            if (sliceBytes == 0 && !disk.files().hasRoomFor(SLICE_BYTES)) {
                end(Ending.NO_ROOM);
            } else if (!metered(copy, copy::copyMore)) {
                readBack(copy, target);
            }
        };
    }

    private void readBack(RowCopy copy, ImmutableFiles.Draft target) {
        RowFile synced = open(target.sync());
        step = () -> {
            if (!metered(copy, () -> copy.readBackMore(synced))) {
                runCheck(kind.check(name.number()), synced, () -> {
                    if (areAllAvailable()) {
                        if (leavesRowsBehind) {
                            SetAsideRows.keep(disk.files(), name);
                        }
                        target.publish();
                        endWith(synced);
                    } else {
                        end(Ending.UNAVAILABLE);
                    }
                });
            }
        };
    }

    private boolean metered(RowCopy copy, BooleanSupplier work) {
        long before = copy.bytes();
        boolean more = work.getAsBoolean();
        sliceBytes += copy.bytes() - before;
        return more;
    }

    private RowFile open(ImmutableFiles.@Nullable Reader reader) {
        return keepOpen(RowFile.of(reader, layout.label()));
    }

    private RowFile keepOpen(RowFile file) {
        opened.add(file);
        return file;
    }

    private boolean areAllAvailable() {
        return opened.stream().allMatch(RowFile::isAvailable);
    }

    /** A file that cannot be adopted is written anew. */
    private void fail(Ending why) {
        if (!areAllAvailable()) {
            end(Ending.UNAVAILABLE);
        } else if (unlessAdopted != null) {
            step = unlessAdopted;
            unlessAdopted = null;
        } else {
            end(why);
        }
    }

    private void end(Ending how) {
        ending = how;
        opened.forEach(RowFile::close);
        if (draft != null) {
            draft.discard();
        }
    }
}
