package granary.execution.index;

import granary.execution.archive.ArchiveInventory;
import granary.execution.archive.ClosedAttestations;
import granary.execution.archive.ClosedIds;
import granary.execution.archive.ClosedKeyLogs;
import granary.execution.archive.ClosedResults;
import granary.execution.chain.LogState;
import granary.execution.chain.LogTable;
import granary.execution.checkpoint.CheckpointFile;
import granary.execution.index.store.IndexTable;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.membership.DiskMembership;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.DiskInventory;
import granary.protocol.port.DiskInventory.Item;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.FileInventory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;

/** Summarizes what a stopped executor's disk holds, in its archive, its index and its block log, for an operator to inspect. */
public final class ExecutionInventory {
    private ExecutionInventory() {}

    public static DiskInventory of(Disk disk) {
        DiskInventory archive = ArchiveInventory.of(disk);
        HeightRanges held = HeightRanges.storedAt(disk, IndexTable.HELD);
        var items = new ArrayList<>(archive.items());
        items.add(new Item("index_height", held.top()));
        items.add(new Item("index_blocks_missing", held.missing()));
        LogState.storedOn(disk).ifPresent(log -> {
            items.add(new Item("log_height", log.tip().height()));
            items.add(new Item("log_blocks_missing", log.gap().blocks()));
        });
        var tables = new TreeMap<>(archive.tables());
        for (LogTable table : LogTable.values()) {
            tables.put((int) table.key()[0], "log_" + table.name().toLowerCase(Locale.ROOT));
        }
        for (IndexTable table : IndexTable.values()) {
            tables.put((int) table.key()[0], "entries_" + table.name().toLowerCase(Locale.ROOT));
        }
        return new DiskInventory(archive.height(), archive.timeMillis(), items, tables);
    }

    /** Reads every listed file, and describes the flawed ones. Without genesis, the label of a founder's attestations may be unknown. */
    public static List<String> flawedFiles(Disk disk, Optional<Genesis> genesis) {
        Hash network = DiskHeader.ownerOf(disk).orElseThrow().network();
        var labels = new TreeMap<String, Hash>();
        List.of(ClosedResults.KIND, ClosedKeyLogs.KIND, ClosedEntries.KIND, CheckpointFile.KIND)
                .forEach(kind -> labels.put(kind, network));
        labels.put(
                ClosedChain.KIND, ClosedChain.labelOf(network, LogTable.BLOCKS.key()[0]));
        ArchiveInventory.labelOfIds(disk, network).ifPresent(label -> labels.put(ClosedIds.KIND, label));
        DiskMembership.ownerOf(disk, genesis)
                .ifPresent(key -> labels.put(ClosedAttestations.KIND, ClosedAttestations.labelOf(network, key)));
        return FileInventory.flawedFiles(disk, labels);
    }
}
