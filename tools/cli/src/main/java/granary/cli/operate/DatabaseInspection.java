package granary.cli.operate;

import granary.execution.index.ExecutionInventory;
import granary.ordering.OrderingInventory;
import granary.protocol.codec.MalformedException;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.mark.StampRange;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.DiskInventory;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.VoteMark;
import granary.runtime.NodeFiles;
import granary.runtime.disk.ReadOnlyDisk;
import granary.runtime.disk.VoteMarkFile;
import granary.storage.StorageInventory;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stopped node's database, and collects its facts, table sizes, evidence and damage. Whatever was read before
 * damage was met is kept.
 */
final class DatabaseInspection {
    /** A page is small, since one record can be megabytes long. */
    private static final int PAGE_RECORDS = 32;

    private final Map<String, @Nullable Object> facts = new LinkedHashMap<>();
    private final Map<String, Size> tables = new LinkedHashMap<>();
    private final List<String> evidence = new ArrayList<>();
    private final List<String> damage = new ArrayList<>();
    private final List<String> damagedFiles = new ArrayList<>();
    private final List<String> unreadable = new ArrayList<>();
    private final Path database;
    private final Optional<NodeFiles> configured;

    record Size(long records, long bytes) {}

    /** A thorough inspection reads every record, and so checks every checksum, and looks for absent history. */
    DatabaseInspection(Path database, Optional<NodeFiles> configured, boolean thorough) {
        this.database = database;
        this.configured = configured;
        facts.put("database", database.toString());
        if (Files.exists(database.resolveSibling("unsalvaged-0"))) {
            damage.add("the salvage of unsalvaged-0 has not ended");
        }
        try (var disk = ReadOnlyDisk.open(database)) {
            facts.put("node", null);
            Map<Integer, String> names = readRecords(disk);
            if (thorough) {
                IntStream.range(0, 0xff).forEach(tag -> readTable(disk, tag, names.getOrDefault(tag, "other")));
                if (damage.isEmpty() && unreadable.isEmpty()) {
                    DiskHeader.ownerOf(disk)
                            .ifPresent(owner -> lookForAbsent(disk, owner.node().layer()));
                }
            }
        } catch (DiskDamagedException e) {
            damage.add(String.valueOf(e.getMessage()));
        } catch (UnreadableDataException e) {
            unreadable.add(String.valueOf(e.getMessage()));
        }
        facts.put("database_bytes", bytesIn(database));
        facts.put("free_bytes", database.toFile().getUsableSpace());
    }

    Map<String, @Nullable Object> facts() {
        return facts;
    }

    boolean isSetAside() {
        return String.valueOf(database.getFileName()).startsWith("damaged-");
    }

    Map<String, Size> tables() {
        return tables;
    }

    List<String> evidence() {
        return evidence;
    }

    List<String> damage() {
        return damage;
    }

    /** Describes the files of closed history that are missing or damaged. The node repairs each of them alone. */
    List<String> damagedFiles() {
        return damagedFiles;
    }

    /** Returns the errors for data that failed no checksum, but that this release cannot decode. */
    List<String> unreadable() {
        return unreadable;
    }

    /** Returns the databases that the node has set aside as damaged, with their sizes in bytes. */
    Map<String, Long> setAside() {
        var sizes = new LinkedHashMap<String, Long>();
        Stream.of("damaged-first", "damaged-latest", "damaged-partial")
                .map(database::resolveSibling)
                .filter(aside -> aside.toFile().isDirectory() && !aside.equals(database))
                .forEach(aside -> sizes.put(aside.toString(), bytesIn(aside)));
        return sizes;
    }

    /** Notes a record that cannot be decoded and goes on, since the checksums can still be checked. */
    private Map<Integer, String> readRecords(Disk disk) {
        try {
            return DiskHeader.ownerOf(disk).map(owner -> read(disk, owner)).orElse(Map.of());
        } catch (UnreadableDataException e) {
            unreadable.add(String.valueOf(e.getMessage()));
            return Map.of();
        }
    }

    /** Returns the names of the owner's tables, by their tags. */
    private Map<Integer, String> read(Disk disk, DiskHeader.Owner owner) {
        Layer layer = owner.node().layer();
        facts.put("node", owner.node().toString());
        facts.put("layer", layer.toString());
        facts.put("index", owner.node().index());
        facts.put("network", owner.network().toString());
        DiskInventory inventory = switch (layer) {
            case ORDERING -> OrderingInventory.of(disk);
            case STORAGE -> StorageInventory.of(disk);
            case EXECUTION -> ExecutionInventory.of(disk);
        };
        facts.put("height", inventory.height());
        facts.put(
                "block_time",
                inventory.timeMillis() == 0
                        ? null
                        : Instant.ofEpochMilli(inventory.timeMillis()).toString());
        inventory.items().forEach(item -> facts.put(item.name(), item.value()));
        if (layer != Layer.STORAGE) {
            facts.put("vote_mark", voteMarkBeside(disk, owner));
        }
        readEvidence(new EvidenceStore(disk));
        return inventory.tables();
    }

    /** Returns null for data that is not in a node's folder, such as a backup, since its mark is elsewhere. */
    private @Nullable String voteMarkBeside(Disk disk, DiskHeader.Owner owner) {
        Path file = configured
                .map(files -> files.voteMarkFile(owner.node()))
                .orElseGet(() -> NodeFiles.voteMarkIn(database.resolve("../..").normalize(), owner.node()));
        if (!Files.isDirectory(file.resolveSibling(""))) {
            return null;
        }
        VoteMark.Stamp stamp = VoteMarkFile.inspect(file, owner.network(), owner.node());
        if (stamp == null) {
            return "missing, damaged or old";
        }
        return StampRange.on(disk).admits(stamp) ? "matches" : "does not match";
    }

    private void lookForAbsent(Disk disk, Layer layer) {
        switch (layer) {
            case ORDERING -> {
                damagedFiles.addAll(OrderingInventory.flawedFiles(disk));
                if (damagedFiles.isEmpty()) {
                    OrderingInventory.absentFrom(disk).ifPresent(damage::add);
                }
            }
            case STORAGE -> {
                damagedFiles.addAll(StorageInventory.flawedFiles(disk));
                StorageInventory.requireComplete(disk);
            }
            case EXECUTION -> damagedFiles.addAll(ExecutionInventory.flawedFiles(disk, genesis()));
        }
    }

    /** A backup has none, and can be inspected all the same. */
    private Optional<Genesis> genesis() {
        try {
            return configured
                    .map(NodeFiles::genesisFile)
                    .filter(Files::isReadable)
                    .map(GenesisFile::read);
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    private void readEvidence(EvidenceStore evidenceStore) {
        Stream.iterate(0, index -> index + 1)
                .map(index ->
                        evidenceStore.answer(new EvidenceRequest(0, index)).evidence())
                .takeWhile(Objects::nonNull)
                .forEach(item ->
                        evidence.add(item.offender() + ": " + item.getClass().getSimpleName()));
    }

    private void readTable(Disk disk, int tag, String name) {
        byte[] until = {(byte) (tag + 1)};
        try {
            List<Disk.Entry> page = disk.scan(new byte[] {(byte) tag}, until, PAGE_RECORDS);
            while (!page.isEmpty()) {
                long bytes = page.stream()
                        .mapToLong(entry -> entry.key().length() + entry.value().length())
                        .sum();
                tables.merge(
                        name,
                        new Size(page.size(), bytes),
                        (a, b) -> new Size(a.records + b.records, a.bytes + b.bytes));
                page = disk.scan(page.getLast().nextKey(), until, PAGE_RECORDS);
            }
        } catch (DiskDamagedException e) {
            damage.add("in " + name + ": " + e.getMessage());
        }
    }

    private static long bytesIn(Path database) {
        return Stream.ofNullable(database.toFile().listFiles())
                .flatMap(Stream::of)
                .mapToLong(File::length)
                .sum();
    }
}
