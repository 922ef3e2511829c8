package granary.storage.pack;

import granary.protocol.genesis.Volumes;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.Monitor;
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
 *
 * <p>Files count as sound only once this incarnation has built them, or the {@link PackLinker} has <b>linked</b> them to the chain. Until then they are
 * served, and justify no deletion. A volume whose files prove to be of another branch is absent, and one that has files of this branch is no longer.
 */
public final class VolumeCatalogue {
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
    private NumberRanges unlinked;
    private NumberRanges spare;

    /** The volumes whose spare files could not be linked. */
    private NumberRanges unfit = NumberRanges.EMPTY;

    private NumberRanges pathless = NumberRanges.EMPTY;
    private int reopenings;
    private boolean unsaved = true;
    private boolean hasLacked;

    public VolumeCatalogue(Volumes volumes, Monitor monitor, Disk disk, Packs packs) {
        this.volumes = volumes;
        this.monitor = monitor;
        this.disk = disk;
        this.packs = packs;
        CatalogueRecord stored = CatalogueRecord.on(disk);
        closed = stored.closed();
        floor = CatalogueRecord.floorOn(disk);
        unpacked = stored.unpacked();
        absent = stored.absent();
        damaged = stored.damaged();
        unlinked = present();
        spare = packs.foundBeside(unlinked);
        onChanged();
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

    /** Whether the node counts on a volume that ends above this height. */
    public boolean reachesAbove(long height) {
        return Math.max(closed, floor) > volumes.closedAt(height);
    }

    /** The blocks above this height may be of another branch. Their files are spare until their volumes close again. */
    public void reopenAbove(long height, Writes writes) {
        var reopened = NumberRanges.of(volumes.closedAt(height), closed);
        spare = spare.plus(present());
        closed = Math.min(closed, volumes.closedAt(height));
        floor = Math.min(floor, closed);
        writes.put(StorageTable.FLOOR.first(), CatalogueRecord.floorRow(floor));
        unpacked = unpacked.minus(reopened);
        absent = absent.minus(reopened);
        damaged = damaged.minus(reopened);
        wrong = wrong.minus(reopened);
        withoutManifests = withoutManifests.minus(reopened);
        withoutProofs = withoutProofs.minus(reopened);
        unlinkAll();
        onChanged();
        saveIn(writes);
    }

    /** The node leaves the chain to which its files were linked. */
    public void unlinkAll() {
        unlinked = present();
        unfit = NumberRanges.EMPTY;
        reopenings++;
    }

    /** The database has lost a piece, which may be of any unpacked volume. */
    public void distrustDatabase(Writes writes) {
        absent = absent.plus(unpacked);
        unpacked = NumberRanges.EMPTY;
        saveIn(writes);
    }

    public void report(PackReader.Findings findings) {
        findings.flaws.forEach(this::report);
        pathless = pathless.plus(findings.pathless).within(spare);
        if (!findings.givenUp.isEmpty()) {
            markAbsent(findings.givenUp.within(unlinked));
            spare = spare.minus(findings.givenUp);
            onChanged();
        }
    }

    /** The first charter that prunes has begun. */
    void requireManifests() {
        packs.requireManifests();
        withoutManifests = packs.present();
    }

    /** Files that the node had not counted on take the place of a build. The caller then reports their flaws. */
    void onLinked(long volume) {
        var one = NumberRanges.of(volume).within(toLink());
        unlinked = unlinked.minus(one);
        absent = absent.minus(one);
        onChanged();
    }

    /** The volume's files are of another branch, or have no head. Its build may still find pieces in them. */
    void onUnfit(long volume) {
        var one = NumberRanges.of(volume).within(toLink());
        markAbsent(one);
        spare = spare.plus(one);
        unfit = unfit.plus(one);
        onChanged();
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
            markAbsent(one);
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
        unlinked = unlinked.minus(one);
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
        int reopeningsBefore = reopenings;
        disk.sync(new Writes().put(StorageTable.FLOOR.first(), CatalogueRecord.floorRow(volume)), () -> {
            floor = reopenings == reopeningsBefore ? volume : floor;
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
                .plus(withoutManifests.below(floor))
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

    /** The absent volumes that only a build can bring back. */
    NumberRanges toReplace() {
        return absent.minus(toLink()).minus(wrong);
    }

    NumberRanges toLink() {
        return unlinked.plus(absent.within(spare).minus(unfit));
    }

    /** The volumes whose old pack was asked for a piece, and needs its proof file again. See {@link PackReader.Findings#pathless}. */
    NumberRanges pathless() {
        return pathless;
    }

    void forgetPathless(long volume) {
        pathless = pathless.minus(NumberRanges.of(volume));
    }

    NumberRanges withoutManifests() {
        return withoutManifests;
    }

    /** The volumes whose files are linked to the chain, and have no known flaw. */
    NumberRanges sound() {
        return packs.present().minus(unlinked).minus(lacking()).minus(wrong);
    }

    private NumberRanges present() {
        return NumberRanges.of(0, closed).minus(unpacked).minus(absent);
    }

    private void markAbsent(NumberRanges some) {
        absent = absent.plus(some);
        damaged = damaged.minus(some);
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
        NumberRanges present = present();
        unlinked = unlinked.within(present);
        spare = spare.minus(present);
        pathless = pathless.within(spare);
        packs.setServed(present, spare);
    }

    private Writes saveIn(Writes writes) {
        unsaved = false;
        return writes.put(
                StorageTable.VOLUMES.first(), new CatalogueRecord(closed, unpacked, absent, damaged).encode());
    }
}
