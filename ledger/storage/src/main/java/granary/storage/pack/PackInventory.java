package granary.storage.pack;

import granary.protocol.crypto.Hash;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.DiskInventory;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.volume.ClosedFiles;
import granary.storage.store.StorageTable;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a seat's packs, proof files and manifests. They follow from the {@link VolumeCatalogue}, and need no row each.
 *
 * @param included leaves out closed volumes that need have no files
 * @param firstOfKind gives the lowest volume that needs a file of each kind
 */
public record PackInventory(
        Hash network, int seat, LongSupplier closed, LongPredicate included, ToLongFunction<String> firstOfKind)
        implements ClosedFiles {
    /** An inspection names at most so many missing or damaged packs and proof files. */
    private static final int MAX_NAMED = 100;

    private static final List<String> KINDS = List.of(Packs.MANIFESTS, Packs.PACK, Packs.PROOFS);

    public static List<DiskInventory.Item> of(Disk disk) {
        var volumes = CatalogueRecord.on(disk);
        return List.of(
                new DiskInventory.Item("volumes_closed", volumes.closed()),
                new DiskInventory.Item("volumes_unpacked", volumes.unpacked().size()),
                new DiskInventory.Item("volumes_pruned", CatalogueRecord.floorOn(disk)),
                new DiskInventory.Item(
                        "volumes_missing",
                        volumes.absent().plus(volumes.damaged()).size()));
    }

    /** Reads every file that should exist, and describes those that are missing or damaged. */
    public static List<String> flawsOn(Disk disk) {
        var volumes = CatalogueRecord.on(disk);
        long floor = CatalogueRecord.floorOn(disk);
        // Files that have outlived their database are read too.
        long closed = disk.get(StorageTable.FOLLOWED.first()) == null
                ? disk.files().last(Packs.PACK).orElse(-1) + 1
                : volumes.closed();
        // Volumes get their manifests newest first.
        long firstManifests = floor > 0
                ? 0
                : disk.files().numbers(Packs.MANIFESTS, 0, Long.MAX_VALUE).stream()
                        .findFirst()
                        .orElse(Long.MAX_VALUE);
        DiskHeader.Owner owner = DiskHeader.ownerOf(disk).orElseThrow();
        return new PackInventory(
                        owner.network(),
                        owner.node().index(),
                        () -> closed,
                        volume -> !volumes.unpacked().contains(volume),
                        kind -> switch (kind) {
                            case Packs.MANIFESTS -> firstManifests;
                            case Packs.PROOFS -> floor;
                            default -> 0;
                        })
                .describeFlaws(disk, name -> "file " + name.number() + " of the " + name.kind())
                .limit(MAX_NAMED)
                .toList();
    }

    static List<Name> namesOf(long volume) {
        return KINDS.stream().map(kind -> new Name(kind, volume)).toList();
    }

    @Override
    public List<Name> after(@Nullable Name last, int limit) {
        return KINDS.stream()
                .filter(kind -> last == null || kind.compareTo(last.kind()) >= 0)
                .flatMap(kind -> LongStream.range(
                                Math.max(
                                        firstOfKind.applyAsLong(kind),
                                        last != null && kind.equals(last.kind()) ? last.number() + 1 : 0),
                                closed.getAsLong())
                        .filter(included)
                        .limit(limit)
                        .mapToObj(volume -> new Name(kind, volume)))
                .limit(limit)
                .toList();
    }

    @Override
    public boolean isOwn(Name name, ImmutableFiles.Reader file) {
        return Packs.isOf(file, network, seat, name.number());
    }
}
