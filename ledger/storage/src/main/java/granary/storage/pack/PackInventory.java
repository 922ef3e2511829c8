package granary.storage.pack;

import granary.protocol.crypto.Hash;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.DiskInventory;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.volume.ClosedFiles;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a seat's packs and proof files. They follow from the {@link VolumeCatalogue}, and need no row each.
 *
 * @param included leaves out closed volumes that need have no files
 */
public record PackInventory(Hash network, int seat, LongSupplier closed, LongPredicate included)
        implements ClosedFiles {
    /** An inspection names at most so many missing or damaged packs and proof files. */
    private static final int MAX_NAMED = 100;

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
        return new PackInventory(
                        owner.network(),
                        owner.node().index(),
                        volumes::closed,
                        volume -> !volumes.unpacked().contains(volume))
                .describeFlaws(disk, name -> "file " + name.number() + " of the " + name.kind())
                .limit(MAX_NAMED)
                .toList();
    }

    static List<Name> namesOf(long volume) {
        return List.of(new Name(Packs.PACK, volume), new Name(Packs.PROOFS, volume));
    }

    @Override
    public List<Name> after(@Nullable Name last, int limit) {
        return Stream.of(Packs.PACK, Packs.PROOFS)
                .filter(kind -> last == null || kind.compareTo(last.kind()) >= 0)
                .flatMap(kind -> LongStream.range(
                                last != null && kind.equals(last.kind()) ? last.number() + 1 : 0, closed.getAsLong())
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
