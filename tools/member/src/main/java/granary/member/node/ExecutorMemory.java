package granary.member.node;

import granary.execution.HeapRequirement;
import granary.protocol.charter.Amendment;
import granary.protocol.genesis.Epoch;
import granary.protocol.membership.Directory;
import granary.runtime.HeapPages;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the options for an executor's heap and collector. See journal/executor-pipeline.md.
 *
 * @param machineMib the memory of the machine, or of its container
 */
record ExecutorMemory(Directory directory, long machineMib, int processors) {
    /** How many members or observers can be admitted before an executor must be restarted with a larger heap. */
    private static final int SPARE_MEMBERS = 8;

    /** A ledger with so many founding accounts is no trial, so its executors spend memory to save processor time. */
    private static final int MANY_ACCOUNTS = 1_000_000;

    /** Such a ledger's young generation, at the standard capacity. Most of a block's objects then die before a collection. */
    private static final int YOUNG_MIB = 512;

    /** What the ids, keys and recent blocks of an honest peak fill at the standard capacity, with the collector's room. */
    private static final int PEAK_MIB = 1744;

    private static final String TOUCH_AT_START = "-D" + HeapPages.TOUCH_PROPERTY + "=true";

    List<String> onSharedMachine() {
        int executors = epoch().execution().size();
        long youngMib = isLarge() ? epoch().capacity().scaled(YOUNG_MIB) : Math.clamp(accounts() / 16_384, 32, 256);
        long usualMib = Math.min(youngMib + epoch().capacity().scaled(PEAK_MIB) + accounts() / 8000, oneLedgerMib());
        var flags = new ArrayList<>(collectorFlags());
        flags.addAll(List.of(
                // A collecting thread spins while it waits for one that has no core.
                "-XX:ParallelGCThreads=" + Math.min(processors, Math.clamp(processors / executors, 2, 6)),
                "-XX:ConcGCThreads=1",
                // Left to adapt, the collector lets garbage fill the whole heap before it looks at old regions.
                "-XX:-G1UseAdaptiveIHOP",
                // The collector must not grow the heap for long pauses, which are usual on a busy machine.
                "-XX:GCTimeRatio=1",
                "-Xmn" + youngMib + "m",
                // A heap that grows moves its young regions to fresh pages each time, so it starts at what an honest
                // peak fills.
                "-Xms" + usualMib + "m",
                "-Xmx" + Math.min(most().mebibytes(), sharedLimitMib()) + "m"));
        if (isLarge() && executors * usualMib <= machineMib * 2 / 5) {
            flags.add(TOUCH_AT_START);
        }
        return flags;
    }

    /** The heap is capped by the machine's memory. If that is too little, the executor says so and does not start. */
    List<String> onOwnMachine() {
        long heapMib = Math.min(oneLedgerMib(), machineMib * 3 / 4);
        var flags = new ArrayList<>(collectorFlags());
        flags.addAll(List.of(
                "-Xmn" + heapMib / 12 + "m",
                // A heap grows inside a pause, which lasts a second, and all executors' heaps would grow together.
                // So it starts at all that the live ledger can fill. See journal/separate-machines.md.
                "-Xms" + heapMib + "m",
                "-XX:MinHeapFreeRatio=10",
                "-Xmx" + Math.min(most().bothLedgersMebibytes(), machineMib * 3 / 4) + "m"));
        if (isLarge()) {
            flags.add(TOUCH_AT_START);
        }
        return flags;
    }

    /**
     * The objects that survive two collections are ids and results, which stay for minutes and should not be copied again.
     * Regions are large enough for a block's entries to be an ordinary young object.
     */
    private List<String> collectorFlags() {
        int regionMib = Math.min(32, Integer.highestOneBit(epoch().capacity().scaled(15)));
        return List.of("-XX:+UseG1GC", "-XX:MaxTenuringThreshold=1", "-XX:G1HeapRegionSize=" + regionMib + "m");
    }

    /** A trial never fills its heap, which may exceed a small machine. But a charter far beyond that must find no executor ready. */
    private long sharedLimitMib() {
        return Math.max(
                machineMib,
                2
                        * HeapRequirement.atMost(epoch(), epoch().terms())
                                .withRoomFor(SPARE_MEMBERS)
                                .mebibytes());
    }

    private boolean isLarge() {
        return epoch().accounts().count() >= MANY_ACCOUNTS;
    }

    private long accounts() {
        return HeapRequirement.of(epoch()).accounts();
    }

    private long oneLedgerMib() {
        return HeapRequirement.of(epoch()).oneLedgerMebibytes();
    }

    /** A pending amendment counts, so that a restart makes an executor ready for it. */
    private HeapRequirement most() {
        return HeapRequirement.atMost(
                        epoch(), directory.amendment().map(Amendment::terms).orElse(epoch().terms()))
                .withRoomFor(SPARE_MEMBERS);
    }

    private Epoch epoch() {
        return directory.epoch();
    }
}
