package granary.execution.catchup;

import granary.execution.archive.ArchiveReader;
import granary.execution.archive.PinnedUndos;
import granary.execution.ledger.register.BlockUndo;
import granary.execution.ledger.register.LeafPatches;
import granary.execution.ledger.register.UndoFilter;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Peer;
import granary.protocol.port.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the height that each peer is downloading within reach, for as long as the peer asks for it. Members choose how
 * fast the {@link UndoLog} moves on, so what a pinned height needs of it is copied to disk first, in the background.
 *
 * <p>A peer has one pin, which takes about one copy of the register on disk at most. Execution never waits for a pin: if
 * the disk falls behind by the whole log, the pin is lost, and its peer begins again.
 *
 * <p>Pins stand in line for the disk, since equal shares of a slow one would lose them all. A peer that changes its pin
 * goes to the back, and one whose pin was lost while it waited keeps its place. So those ahead of an honest peer can
 * write only a bounded amount, and a disk that keeps up with one pin is enough.
 */
final class PinnedHeights {
    /** A pin is released when its peer has not asked for it for this long. */
    private static final long LEASE_MILLIS = 60_000;

    /** A pin writes nothing until it is this old, so a peer that keeps changing its height costs few writes. */
    private static final long SETTLE_MILLIS = 1000;

    /** Undo records are copied to disk in runs of this many bytes or this many blocks. */
    private static final int RUN_BYTES = 8 << 20;

    /** A pin's undo records are also saved once this many blocks have run. */
    private static final int RUN_BLOCKS = 1024;

    /** Runs as a task, and gives the undo records that lead to a height, latest first, unless its pin has gone. */
    interface WayBack extends Function<ArchiveReader, Optional<List<BlockUndo>>> {}

    private static final class Pin {
        final long id;
        final long height;
        final long madeMillis;
        long askedMillis;

        /** The due pin with the lowest place is saved next. */
        long place;

        /** A pin that begins near the end of the log can be lost at will, so its loss keeps no place. */
        boolean keepsPlace;

        /** How many of the log's latest blocks are not on disk for this pin, and their size. */
        int unsavedBlocks;

        long unsavedBytes;
        int runs;

        /** The filter is made for the first run. */
        @Nullable
        UndoFilter filter;

        /** The register's size at the height, once a run is on disk, and its pages' roots if a run has changed them. */
        int records;

        Bytes pageRoots = Bytes.EMPTY;

        Pin(long id, long height, long madeMillis) {
            this.id = id;
            this.height = height;
            this.madeMillis = madeMillis;
        }
    }

    private final Host host;
    private final PinnedUndos stored;
    private final UndoLog log = new UndoLog();
    private final Map<Peer, Pin> pins = new LinkedHashMap<>();

    /** The places in line of the peers that have lost a pin and not yet made another. */
    private final Map<Peer, Long> keptPlaces = new LinkedHashMap<>();

    private long headHeight;
    private boolean saving;

    PinnedHeights(Host host, PinnedUndos stored, long headHeight) {
        this.host = host;
        this.stored = stored;
        this.headHeight = headHeight;
    }

    void ran(BlockUndo undo) {
        headHeight++;
        log.add(undo);
        long nowMillis = host.clock().steadyMillis();
        for (Peer peer : List.copyOf(pins.keySet())) {
            Pin pin = Objects.requireNonNull(pins.get(peer));
            pin.unsavedBlocks++;
            pin.unsavedBytes += undo.bytes();
            if (nowMillis - pin.askedMillis > LEASE_MILLIS) {
                release(peer);
            } else if (!log.reachesBack(pin.unsavedBlocks)) {
                release(peer);
                if (pin.keepsPlace) {
                    keptPlaces.put(peer, pin.place);
                }
            }
        }
        saveNextRun();
    }

    /** Pins the height in place of the peer's last one, and returns null if it is out of reach. */
    @Nullable
    WayBack wayBack(Peer peer, long height, int page) {
        Pin pin = pins.get(peer);
        if (pin == null || pin.height != height) {
            if (!log.reachesBack(headHeight - height)) {
                return null;
            }
            release(peer);
            pin = pin(peer, height);
            pins.put(peer, pin);
        }
        pin.askedMillis = host.clock().steadyMillis();
        return wayBack(pin, page);
    }

    void releaseAll() {
        List.copyOf(pins.keySet()).forEach(this::release);
    }

    private Pin pin(Peer peer, long height) {
        var pin = new Pin(stored.newPin(), height, host.clock().steadyMillis());
        pin.unsavedBlocks = (int) (headHeight - height);
        pin.unsavedBytes = bytesOf(log.last(pin.unsavedBlocks));
        pin.place = Objects.requireNonNullElse(keptPlaces.remove(peer), pin.id);
        pin.keepsPlace = UndoLog.fitsInHalf(pin.unsavedBlocks, pin.unsavedBytes);
        return pin;
    }

    private WayBack wayBack(Pin pin, int page) {
        List<BlockUndo> unsaved = log.last(pin.unsavedBlocks);
        long id = pin.id;
        int runs = pin.runs;
        int records = pin.records;
        Bytes pageRoots = pin.pageRoots;
        return reader -> PinnedUndos.read(reader, id, page, runs).map(saved -> {
            // A page that no run has touched still needs the size and the roots of its height.
            Stream<LeafPatches> patches =
                    runs == 0 ? Stream.empty() : Stream.concat(saved.reversed().stream(), Stream.of(LeafPatches.NONE));
            return Stream.concat(unsaved.stream(), patches.map(each -> new BlockUndo(records, each, pageRoots)))
                    .toList();
        });
    }

    void release(Peer peer) {
        Pin pin = pins.remove(peer);
        if (pin != null && pin.filter != null) {
            stored.delete(pin.id);
        }
    }

    /** One run is saved at a time, which bounds memory. */
    private void saveNextRun() {
        if (!saving) {
            pins.entrySet().stream()
                    .filter(entry -> isDue(entry.getValue()))
                    .min(Comparator.comparingLong(entry -> entry.getValue().place))
                    .ifPresent(entry -> saveRun(entry.getKey(), entry.getValue()));
        }
    }

    private boolean isDue(Pin pin) {
        return (pin.unsavedBytes >= RUN_BYTES || pin.unsavedBlocks >= RUN_BLOCKS)
                && host.clock().steadyMillis() - pin.madeMillis >= SETTLE_MILLIS;
    }

    private void saveRun(Peer peer, Pin pin) {
        saving = true;
        List<BlockUndo> run = firstRunOf(log.last(pin.unsavedBlocks).reversed());
        if (pin.filter == null) {
            pin.records = run.getFirst().records();
            pin.filter = new UndoFilter(pin.records);
        }
        UndoFilter filter = pin.filter;
        int number = pin.runs;
        host.workers().runInBackground(() -> PinnedUndos.encode(pin.id, number, filter.reduce(run)), writes -> {
            if (pin.equals(pins.get(peer))) {
                stored.write(writes, () -> onSaved(pin, run));
            } else {
                saving = false;
                saveNextRun();
            }
        });
    }

    private void onSaved(Pin pin, List<BlockUndo> run) {
        for (BlockUndo undo : run) {
            pin.pageRoots = pin.pageRoots.length() > 0 ? pin.pageRoots : undo.pageRoots();
        }
        pin.runs++;
        pin.unsavedBlocks -= run.size();
        pin.unsavedBytes -= bytesOf(run);
        saving = false;
        saveNextRun();
    }

    private static List<BlockUndo> firstRunOf(List<BlockUndo> earliestFirst) {
        var run = new ArrayList<BlockUndo>();
        for (long bytes = 0;
                bytes < RUN_BYTES && run.size() < earliestFirst.size();
                bytes += run.getLast().bytes()) {
            run.add(earliestFirst.get(run.size()));
        }
        return run;
    }

    private static long bytesOf(List<BlockUndo> undos) {
        return undos.stream().mapToLong(BlockUndo::bytes).sum();
    }
}
