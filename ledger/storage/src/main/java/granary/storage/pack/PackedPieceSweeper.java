package granary.storage.pack;

import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Writes;
import granary.storage.store.PieceIndex;
import granary.storage.store.StorageTable;
import java.util.Optional;

/**
 * Deletes from the database the pieces that packs have made needless. A batch can be ordered only in the lifetime before its
 * expiry. If all the blocks of that time are in sound packs, then its piece is in them too, or it was never ordered.
 *
 * <p>The rule needs no record of which pieces were packed. So it also takes what a crash left behind, and the unordered pieces
 * that a jump in the chain kept from expiring.
 */
final class PackedPieceSweeper {
    /** The expiries with {@code from <= millis < until}. */
    private record Range(long fromMillis, long untilMillis) {}

    private record Found(Optional<Range> range, PackReader.Findings findings) {}

    private final Host host;
    private final Disk disk;
    private final Packs packs;
    private final VolumeCatalogue catalogue;
    private final PieceIndex index;

    PackedPieceSweeper(Host host, Disk disk, Packs packs, VolumeCatalogue catalogue, PieceIndex index) {
        this.host = host;
        this.disk = disk;
        this.packs = packs;
        this.catalogue = catalogue;
        this.index = index;
    }

    /** Deletes what this volume has made needless, together with the sound ones around it. */
    void sweepAround(long volume) {
        sweep(volume, false);
    }

    /** Deletes all that the newest run of sound volumes has made needless. */
    void sweepNewestRun() {
        sweep(catalogue.sound().last(), true);
    }

    private void sweep(long volume, boolean wholeRun) {
        NumberRanges sound = catalogue.sound();
        if (!sound.contains(volume)) {
            return;
        }
        long first = sound.firstOfRun(volume);
        long last = sound.lastOfRun(volume);
        host.workers()
                .runInBackground(
                        () -> {
                            try (PackReader reader = packs.reader()) {
                                return new Found(
                                        needless(
                                                reader,
                                                first,
                                                last,
                                                wholeRun ? first : volume,
                                                wholeRun ? last : volume),
                                        reader.findings());
                            }
                        },
                        found -> {
                            catalogue.report(found.findings());
                            if (NumberRanges.of(first, last + 1)
                                    .minus(catalogue.sound())
                                    .isEmpty()) {
                                found.range().ifPresent(this::delete);
                            } else {
                                sweep(volume, wholeRun);
                            }
                        });
    }

    /**
     * Runs as a task. The range is no wider than the new volumes can have changed, since a store slows down under deletions that
     * overlap.
     */
    private Optional<Range> needless(PackReader reader, long first, long last, long firstNew, long lastNew) {
        PackHead lowest = reader.head(first);
        PackHead highest = reader.head(last);
        PackHead lowestNew = reader.head(firstNew);
        PackHead highestNew = reader.head(lastNew);
        if (lowest == null || highest == null || lowestNew == null || highestNew == null) {
            return Optional.empty();
        }
        long fromMillis = Math.max(
                first == 0 ? 0 : lowest.first().timeMillis() + packs.lifetimeMillis,
                endOfVolumeBefore(reader, lowestNew, first));
        long untilMillis = Math.min(
                highest.last().timeMillis(), startOfVolumeAfter(reader, highestNew, last) + packs.lifetimeMillis);
        return Optional.of(new Range(fromMillis, untilMillis)).filter(_ -> fromMillis < untilMillis);
    }

    private static long endOfVolumeBefore(PackReader reader, PackHead head, long firstOfRun) {
        PackHead before = head.volume() > firstOfRun ? reader.head(head.volume() - 1) : null;
        return before == null ? 0 : before.last().timeMillis();
    }

    private static long startOfVolumeAfter(PackReader reader, PackHead head, long lastOfRun) {
        PackHead after = head.volume() < lastOfRun ? reader.head(head.volume() + 1) : null;
        return (after == null ? head.last() : after.first()).timeMillis();
    }

    private void delete(Range range) {
        byte[] from = StorageTable.PIECES.key(out -> out.i64(range.fromMillis()));
        byte[] until = StorageTable.PIECES.key(out -> out.i64(range.untilMillis()));
        var writes = new Writes().deleteRange(from, until);
        index.onPacked(range.untilMillis(), catalogue.unpacked().isEmpty(), writes);
        disk.write(writes, () -> disk.reclaim(from, until));
    }
}
