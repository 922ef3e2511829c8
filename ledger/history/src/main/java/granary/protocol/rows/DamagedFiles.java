package granary.protocol.rows;

import static java.util.Objects.requireNonNull;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Monitor;
import granary.protocol.port.Writes;
import granary.protocol.volume.FileFloors;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The files that await repair. They are listed on disk too, so that a restart does not make a node seem intact. */
public final class DamagedFiles {
    private final Disk disk;
    private final Monitor monitor;
    private final FileFloors floors;
    private final Map<String, NavigableSet<Long>> byKind = new TreeMap<>();
    private final NavigableSet<Name> beyondRepair = new TreeSet<>();
    private boolean hasHadAny;

    DamagedFiles(Disk disk, Monitor monitor, FileFloors floors) {
        this.floors = floors;
        this.disk = disk;
        this.monitor = monitor;
    }

    /** Whether a file has been found damaged since the start, even if it has been repaired. */
    boolean hasHadAny() {
        return hasHadAny;
    }

    /** Files of other kinds are ignored, as an index's are once it has been turned off. */
    public void watch(String kind) {
        var numbers = new TreeSet<Long>();
        FileCatalogue.DAMAGED
                .between(disk, kind, 0, Long.MAX_VALUE, Integer.MAX_VALUE)
                .forEach(name -> numbers.add(name.number()));
        byKind.put(kind, numbers);
        hasHadAny |= !numbers.isEmpty();
    }

    public NavigableSet<Long> numbersOf(String kind) {
        return Collections.unmodifiableNavigableSet(byKind.getOrDefault(kind, Collections.emptyNavigableSet()));
    }

    /** Counts those that can be repaired. */
    public int count() {
        return byKind.values().stream().mapToInt(Set::size).sum() - beyondRepair.size();
    }

    /** Names the highest file of each kind that can be repaired. */
    public List<Name> examples() {
        return byKind.entrySet().stream()
                .flatMap(kind -> kind.getValue().descendingSet().stream()
                        .map(number -> new Name(kind.getKey(), number))
                        .filter(name -> !beyondRepair.contains(name))
                        .limit(1))
                .toList();
    }

    /** Notes that the peers cannot supply the file, if it is one of these. */
    public void onBeyondRepair(Name name) {
        if (numbersOf(name.kind()).contains(name.number())) {
            beyondRepair.add(name);
        }
    }

    NavigableSet<Name> beyondRepair() {
        return Collections.unmodifiableNavigableSet(beyondRepair);
    }

    public void add(List<Name> names) {
        var writes = new Writes();
        for (Name name : names) {
            Set<Long> numbers = byKind.get(name.kind());
            if (numbers != null && !floors.isDeleted(name) && numbers.add(name.number())) {
                FileCatalogue.DAMAGED.add(writes, name);
            }
        }
        if (!writes.changes().isEmpty()) {
            hasHadAny = true;
            monitor.count("history.files_damaged", writes.changes().size());
            monitor.warn(
                    "A part of closed history is damaged or missing. The node repairs it from its peers; check the disk");
            disk.write(writes, () -> {});
        }
    }

    /** The files from this one up to that number need no repair, now that the disk has synced a floor above them. */
    void forget(Name first, long until) {
        byKind.getOrDefault(first.kind(), new TreeSet<>())
                .subSet(first.number(), until)
                .clear();
        beyondRepair.subSet(first, new Name(first.kind(), until)).clear();
    }

    /** Adds to the writes that the file is there, and sound. */
    public Writes onFiled(Name name, Writes writes) {
        return onFiled(name, FileCatalogue.ANY_FILE, writes);
    }

    Writes onFiled(Name name, Bytes fingerprint, Writes writes) {
        if (requireNonNull(byKind.get(name.kind())).remove(name.number())) {
            monitor.count("history.files_repaired", 1);
            beyondRepair.remove(name);
            FileCatalogue.DAMAGED.remove(writes, name);
        }
        return FileCatalogue.FILED.add(writes, name, fingerprint);
    }
}
