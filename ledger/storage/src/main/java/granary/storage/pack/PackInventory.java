package granary.storage.pack;

import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.DiskInventory;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.volume.StartCheck;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads a stopped storage node's packs and proof files, for an operator to inspect. */
public final class PackInventory {

    /** An inspection names at most so many missing or damaged packs and proof files. */
    private static final int MAX_NAMED = 100;

    private PackInventory() {}

    public static List<DiskInventory.Item> of(Disk disk) {
        var volumes = VolumeCatalogue.Stored.on(disk);
        return List.of(
                new DiskInventory.Item("volumes_closed", volumes.closed()),
                new DiskInventory.Item("volumes_unpacked", volumes.unpacked().size()),
                new DiskInventory.Item(
                        "volumes_missing",
                        volumes.absent().plus(volumes.damaged()).size()));
    }

    /** Reads every file that should exist, and describes those that are missing or damaged. */
    public static List<String> flawsOn(Disk disk) {
        var volumes = VolumeCatalogue.Stored.on(disk);
        DiskHeader.Owner owner = DiskHeader.ownerOf(disk).orElseThrow();
        return LongStream.range(0, volumes.closed())
                .filter(volume -> !volumes.unpacked().contains(volume))
                .boxed()
                .flatMap(volume ->
                        Stream.of(Packs.PACK, Packs.PROOFS).map(kind -> new ImmutableFiles.Name(kind, volume)))
                .flatMap(name -> StartCheck.flawInWhole(
                        disk.files(),
                        name,
                        file -> Packs.isOf(file, owner.network(), owner.node().index(), name.number()))
                        .map(flaw -> "file " + name.number() + " of the " + name.kind() + " is " + flaw.inWords())
                        .stream())
                .limit(MAX_NAMED)
                .toList();
    }
}
