package granary.storage.pack;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Volumes;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.Monitor;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.volume.FileFlaw;
import granary.storage.store.StorageTable;

/**
 * Knows how many volumes are closed, and where this node has each. A closed volume is in sound files, unless it is in one of
 * three sets, which the disk keeps.
 *
 * <ul>
 *   <li><b>Unpacked:</b> the database has all its pieces. A volume begins so if the node has followed all of it.
 *   <li><b>Absent:</b> a file is missing. A volume begins so if the node has jumped over any of it.
 *   <li><b>Damaged:</b> a checksum has failed. The sound parts are still served.
 * </ul>
 *
 * <p>The node <i>lacks</i> the last two kinds, and a volume whose files are wrong although their checksums hold. Those are
 * never replaced, and the operator must move them away. The disk lists them as damaged, so the next start judges them afresh.
 *
 * <p>In a ledger that prunes, a volume also needs its manifests. It is built again for them, and is not lacking while it has its proofs.
 * Neither of those two files makes it absent. The scrubber finds which are missing after every start, so the disk does not list them.
 * Below the <b>floor</b> a volume needs no proofs, and is lacking without its manifests.
 */
public final class VolumeCatalogue {
    /** The record on disk. */
    record Stored(long closed, NumberRanges unpacked, NumberRanges absent, NumberRanges damaged) implements Encodable {
        /**
         * Files can outlive a database. A pack is made only of a closed volume, so the last one shows how many there were. An old
         * copy of the database must not take them unread, since it would then delete its own pieces.
         */
        static Stored on(Disk disk) {
            byte[] stored = disk.get(StorageTable.VOLUMES.first());
            boolean isEmpty = disk.get(StorageTable.FOLLOWED.first()) == null;
            return stored == null
                    ? new Stored(
                            isEmpty ? disk.files().last(Packs.PACK).orElse(-1) + 1 : 0,
                            NumberRanges.EMPTY,
                            NumberRanges.EMPTY,
                            NumberRanges.EMPTY)
                    : UnreadableDataException.decodeStored(
                            stored,
                            in -> new Stored(
                                    in.i64(), NumberRanges.read(in), NumberRanges.read(in), NumberRanges.read(in)));
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(closed).put(unpacked).put(absent).put(damaged);
        }
    }

    private final Volumes volumes;
    private final Monitor monitor;
    private final Disk disk;
    private final Packs packs;
    /** The scrubber's tasks read this. */
    private volatile long closed;

    /** Tasks read this too. */
    private volatile long floor;

    private NumberRanges unpacked;
    private NumberRanges absent;
    private NumberRanges damaged;
    private NumberRanges wrong = NumberRanges.EMPTY;
    private NumberRanges withoutManifests = NumberRanges.EMPTY;
    private NumberRanges withoutProofs = NumberRanges.EMPTY;
    private int reopenings;
    private boolean unsaved = true;
    private boolean hasLacked;

    public VolumeCatalogue(Volumes volumes, Monitor monitor, Disk disk, Packs packs) {
        this.volumes = volumes;
        this.monitor = monitor;
        this.disk = disk;
        this.packs = packs;
        Stored stored = Stored.on(disk);
        closed = stored.closed();
        floor = floorOn(disk);
        unpacked = stored.unpacked();
        absent = stored.absent();
        damaged = stored.damaged();
        onChanged();
    }

    static long floorOn(Disk disk) {
        byte[] stored = disk.get(StorageTable.FLOOR.first());
        return stored == null ? 0 : UnreadableDataException.decodeStored(stored, LayoutReader::i64);
    }

    /** Whether the block is in a closed volume, so that following it must queue no repair. */
    public boolean isClosed(long height) {
        return volumes.of(height) < closed;
    }

    /** Closes the volumes up to this sealed height, through which the database has every piece that the files need not have. */
    public void closeHeld(long sealedHeight, Writes writes) {
        if (volumes.closedAt(sealedHeight) > closed) {
            unpacked = unpacked.plus(closeThrough(sealedHeight));
            onChanged();
            saveIn(writes);
        }
    }

    /** Closes the volumes up to this sealed height, to which the node jumps in the same writes. */
    public void closeSkipped(long sealedHeight, Writes writes) {
        absent = absent.plus(closeThrough(sealedHeight));
        onChanged();
        saveIn(writes);
    }

    /** The blocks above this height were sealed by retired keys. Their volumes are built again when they truly close. */
    public void reopenAbove(long height, Writes writes) {
        var reopened = NumberRanges.of(volumes.closedAt(height), closed);
        closed = Math.min(closed, volumes.closedAt(height));
        unpacked = unpacked.minus(reopened);
        absent = absent.minus(reopened);
        damaged = damaged.minus(reopened);
        wrong = wrong.minus(reopened);
        withoutManifests = withoutManifests.minus(reopened);
        withoutProofs = withoutProofs.minus(reopened);
        reopenings++;
        onChanged();
        saveIn(writes);
    }

    /** The database has lost a piece, which may be of any unpacked volume. */
    public void distrustDatabase(Writes writes) {
        absent = absent.plus(unpacked);
        unpacked = NumberRanges.EMPTY;
        saveIn(writes);
    }

    public void report(PackReader.Findings findings) {
        findings.flaws.forEach(this::report);
    }

    /** The first charter that prunes has begun. */
    void requireManifests() {
        packs.requireManifests();
        withoutManifests = packs.present();
    }

    void report(ImmutableFiles.Name file, FileFlaw flaw) {
        long volume = file.number();
        var one = NumberRanges.of(volume);
        if (volume < firstWith(file.kind())) {
            return;
        }
        if (flaw == FileFlaw.WRONG && !wrong.contains(volume)) {
            monitor.count("alarm.wrong_file", 1);
            monitor.warn(
                    "a pack or proof file has wrong contents although its checksums hold, and is kept; the status names it");
            wrong = wrong.plus(one);
        } else if (flaw == FileFlaw.MISSING
                && wrong.contains(volume)
                && !file.kind().equals(Packs.MANIFESTS)) {
            wrong = wrong.minus(one);
        }
        if (flaw == FileFlaw.MISSING && packs.haveManifests() && !file.kind().equals(Packs.PACK)) {
            noteMissing(file);
        } else if (flaw == FileFlaw.MISSING && packs.present().contains(volume)) {
            monitor.count("packs_damaged", damaged.contains(volume) ? 0 : 1);
            absent = absent.plus(one);
            damaged = damaged.minus(one);
            onChanged();
        } else if (packs.present().contains(volume) && !damaged.contains(volume)) {
            monitor.count("packs_damaged", 1);
            damaged = damaged.plus(one);
            onChanged();
        }
    }

    void onPacked(long volume, boolean withManifests) {
        var one = NumberRanges.of(volume);
        withoutManifests =
                withManifests || !packs.haveManifests() ? withoutManifests.minus(one) : withoutManifests.plus(one);
        withoutProofs = withoutProofs.minus(one);
        unpacked = unpacked.minus(one);
        absent = absent.minus(one);
        damaged = damaged.minus(one);
        packs.forget(volume);
        onChanged();
        save();
    }

    /** Writes what has changed. Whatever a crash loses of that is found or done again. */
    void save() {
        if (unsaved && closed > 0) {
            disk.write(saveIn(new Writes()), () -> {});
        }
    }

    /** A build that began before this last changed may have a false anchor. */
    int reopenings() {
        return reopenings;
    }

    /** Returns the lowest volume that needs a file of this kind. Tasks may call this. */
    long firstWith(String kind) {
        return switch (kind) {
            case Packs.MANIFESTS -> packs.haveManifests() ? 0 : Long.MAX_VALUE;
            case Packs.PROOFS -> floor;
            default -> 0;
        };
    }

    long floor() {
        return floor;
    }

    /** The floor rises only once the disk has it, so a start never misses a proof file that was deleted. */
    void raiseFloor(long volume, Runnable synced) {
        disk.sync(
                new Writes()
                        .put(
                                StorageTable.FLOOR.first(),
                                new LayoutWriter().i64(volume).toArray()),
                () -> {
                    floor = volume;
                    withoutProofs = withoutProofs.minus(NumberRanges.of(0, floor));
                    hasLacked |= !lacking().isEmpty();
                    synced.run();
                });
    }

    /** The volumes whose packs and manifests have no known flaw. */
    NumberRanges manifested() {
        return packs.haveManifests() ? sound().minus(withoutManifests) : NumberRanges.EMPTY;
    }

    long closed() {
        return closed;
    }

    NumberRanges lacking() {
        return absent.plus(damaged)
                .plus(withoutProofs)
                .plus(withoutManifests.minus(NumberRanges.of(floor, Long.MAX_VALUE)))
                .plus(wrong.minus(unpacked));
    }

    /** Whether the node has lacked a volume since it started, even if that has been repaired. */
    public boolean hasLacked() {
        return hasLacked;
    }

    NumberRanges wrong() {
        return wrong;
    }

    NumberRanges unpacked() {
        return unpacked;
    }

    NumberRanges toBuild() {
        return unpacked.plus(withoutManifests).plus(lacking()).minus(wrong);
    }

    NumberRanges withoutManifests() {
        return withoutManifests;
    }

    /** The volumes whose files have no known flaw. */
    NumberRanges sound() {
        return packs.present().minus(lacking()).minus(wrong);
    }

    private void noteMissing(ImmutableFiles.Name file) {
        long volume = file.number();
        boolean ofManifests = file.kind().equals(Packs.MANIFESTS);
        if (packs.present().contains(volume) && !(ofManifests ? withoutManifests : withoutProofs).contains(volume)) {
            if (ofManifests) {
                withoutManifests = withoutManifests.plus(NumberRanges.of(volume));
            } else {
                withoutProofs = withoutProofs.plus(NumberRanges.of(volume));
            }
            hasLacked |= !lacking().isEmpty();
        }
    }

    private NumberRanges closeThrough(long sealedHeight) {
        var newly = NumberRanges.of(closed, volumes.closedAt(sealedHeight));
        closed = Math.max(closed, volumes.closedAt(sealedHeight));
        return newly;
    }

    private void onChanged() {
        unsaved = true;
        hasLacked |= !lacking().isEmpty();
        packs.setPresent(NumberRanges.of(0, closed).minus(unpacked).minus(absent));
    }

    private Writes saveIn(Writes writes) {
        unsaved = false;
        return writes.put(StorageTable.VOLUMES.first(), new Stored(closed, unpacked, absent, damaged).encode());
    }
}
