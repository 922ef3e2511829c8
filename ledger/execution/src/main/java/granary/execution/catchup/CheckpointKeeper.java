package granary.execution.catchup;

import granary.execution.archive.CheckpointHeads;
import granary.execution.checkpoint.CheckpointFile;
import granary.execution.checkpoint.CheckpointWalk;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.history.LedgerHead;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChunkQuery;
import granary.protocol.port.Clock;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Writes;
import granary.protocol.rows.DamagedFiles;
import granary.protocol.rows.FileCatalogue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a checkpoint file for the last block of every 128th volume, and for every opening block. It writes one as the block
 * runs. One that it has missed or that is damaged comes from the peers, once more than f of them name the same head.
 * The executor is not ready while it lacks one that the peers may have, or disks that are replaced in turn would lose them all.
 * Of a checkpoint in the history that it need not keep, it wants only the head.
 */
public final class CheckpointKeeper {
    /** The volumes between two checkpoint files. */
    public static final int PERIOD_VOLUMES = 128;

    /** How long the peers have to name a missing checkpoint's head. */
    private static final long SURVEY_MILLIS = 4000;

    /** The least pause between two searches for missing checkpoints. */
    private static final long REST_MILLIS = 10_000;

    /** The pause is longer by this much for each checkpoint that the peers did not supply, as for those before an upgrade. */
    private static final long REST_PER_FAILURE_MILLIS = 20_000;

    /** How soon this node's own archive is asked again for a part that it lacked. */
    private static final long RETRY_MILLIS = 1000;

    private final Host host;
    private final Disk disk;
    private final DamagedFiles damaged;
    private final ChunkFetcher fetcher;
    private final NavigableSet<Long> filed = new TreeSet<>();
    private final Set<Long> triedRepairs = new TreeSet<>();

    /** The checkpoints that this node lacks, and of which too many peers have said the same. */
    private final Set<Long> unobtainable = new TreeSet<>();

    /** The checkpoints whose blocks this node will not run again, and that it has yet to get or to find unobtainable. */
    private final NavigableSet<Long> missed = new TreeSet<>();

    /** The checkpoints whose heads the database has. */
    private final NavigableSet<Long> heads;

    private long excusedHeight;
    private long ledgerHeight;
    private Epoch epoch;
    private @Nullable CheckpointBuild writing;
    private @Nullable CheckpointBuild fetching;
    private boolean surveying;

    /** The search goes on below this height. */
    private long searchedFrom = Long.MAX_VALUE;

    private int failures;
    private long restUntilMillis;

    /** After a write that failed, the disk needs time to gain room, and the peers to finish their own. */
    private long retryFromMillis;

    CheckpointKeeper(Epoch epoch, Host host, Disk disk, DamagedFiles damaged, ChunkFetcher fetcher) {
        this.epoch = epoch;
        this.host = host;
        this.disk = disk;
        this.damaged = damaged;
        this.fetcher = fetcher;
        damaged.watch(CheckpointFile.KIND);
        FileCatalogue.FILED
                .between(disk, CheckpointFile.KIND, 0, Long.MAX_VALUE, Integer.MAX_VALUE)
                .forEach(name -> filed.add(name.number()));
        heads = new CheckpointHeads(disk).heights(true);
        unobtainable.addAll(new CheckpointHeads(disk).heights(false));
        unobtainable.removeAll(filed);
    }

    /** Answers of two committees must not add up, so a survey that is under way comes to nothing. */
    void enter(Epoch next) {
        epoch = next;
        if (surveying) {
            fetcher.reset();
        }
    }

    /** Whether the node has every checkpoint that it can get, but for one that it is writing. */
    public boolean isIntact() {
        return missed.isEmpty() && unobtainable.containsAll(damaged.numbersOf(CheckpointFile.KIND));
    }

    /** A ledger goes on from this height, after a start or a snapshot. */
    public void onLedgerLoaded(long ledgerHeight) {
        for (long height = dueBelow(ledgerHeight + 1); height > 0; height = dueBelow(height)) {
            if (!has(height) && !unobtainable.contains(height)) {
                missed.add(height);
            }
        }
    }

    public void keepOnlyHeadsThrough(long height) {
        long before = excusedHeight;
        excusedHeight = height;
        missed.removeIf(missing -> missing <= height && heads.contains(missing));
        if (height < before) {
            onLedgerLoaded(before);
        }
    }

    /** Returns a task that copies the heads of the files through a height, for the database. */
    public LongFunction<Writes> headsOfFiles() {
        List<Long> heights = List.copyOf(filed);
        Epoch known = epoch;
        return last -> {
            var writes = new Writes();
            heights.stream().filter(height -> height <= last).forEach(height -> {
                try (CheckpointFile file = open(known, height)) {
                    file.part(0).ifPresent(head -> CheckpointHeads.put(writes, height, head));
                }
            });
            return writes;
        };
    }

    /** A head that its file did not give up is asked of the peers in due course. */
    public void onFilesDeletedThrough(long last) {
        List<Long> deleted = List.copyOf(filed.headSet(last, true));
        filed.headSet(last, true).clear();
        disk.write(
                new Writes(),
                () -> deleted.stream()
                        .filter(height -> new CheckpointHeads(disk).at(height).isPresent())
                        .forEach(heads::add));
    }

    private boolean has(long height) {
        return filed.contains(height) || (height <= excusedHeight && heads.contains(height));
    }

    /** The server is that of the ledger which has just run this block. */
    public void ran(LedgerHead head, StateSyncServer server) {
        long height = head.height();
        boolean isDue = (height % periodBlocks() == 0 || head.header().isOpening()) && !isSound(height);
        if (isDue && writing != null) {
            missed.add(height);
        } else if (isDue) {
            writing = new CheckpointBuild(
                    host,
                    disk.files(),
                    epoch,
                    head,
                    (_, wanted, done) -> readOwn(server, height, wanted, done),
                    published -> {
                        writing = null;
                        server.releaseOwn();
                        if (!published && !filed.contains(height)) {
                            missed.add(height);
                            retryFromMillis = host.clock().steadyMillis() + REST_MILLIS;
                        }
                        onEnded(height, published, "checkpoint_files.written");
                    });
            writing.start();
        }
    }

    /** A closed ledger must not stay in memory for a file that it can no longer supply. */
    public void onLedgerClosed() {
        if (writing != null) {
            writing.abandon();
        }
    }

    /** Looks for the next checkpoint to fetch, at or below the ledger's height. */
    public void search(long reachedHeight) {
        ledgerHeight = reachedHeight;
        if (writing != null || fetching != null || surveying || host.clock().steadyMillis() < retryFromMillis) {
            return;
        }
        var urgent = new TreeSet<>(missed);
        urgent.addAll(damaged.numbersOf(CheckpointFile.KIND));
        for (long height : urgent) {
            if (triedRepairs.add(height)) {
                survey(height);
                return;
            }
        }
        if (!isIntact()) {
            triedRepairs.retainAll(unobtainable);
        }
        if (!isIntact() || host.clock().steadyMillis() < restUntilMillis) {
            return;
        }
        searchedFrom = Math.min(searchedFrom, ledgerHeight + 1);
        do {
            searchedFrom = dueBelow(searchedFrom);
        } while (searchedFrom > 0 && has(searchedFrom));
        if (searchedFrom > 0) {
            survey(searchedFrom);
        } else {
            restUntilMillis = host.clock().steadyMillis() + REST_MILLIS + failures * REST_PER_FAILURE_MILLIS;
            searchedFrom = Long.MAX_VALUE;
            failures = 0;
            triedRepairs.clear();
        }
    }

    /**
     * Returns a task that loads the highest sound checkpoint below that height which the test accepts. It gives nothing if there
     * is none.
     */
    Supplier<Optional<Ledger>> loaderBelow(long height, LongPredicate accepted, long layoutSeed) {
        List<Long> candidates = filed.headSet(height, false).descendingSet().stream()
                .filter(accepted::test)
                .toList();
        Epoch known = epoch;
        return () -> candidates.stream()
                .flatMap(candidate -> load(known, candidate, layoutSeed).stream())
                .findFirst();
    }

    private Optional<Ledger> load(Epoch known, long height, long layoutSeed) {
        try (CheckpointFile file = open(known, height)) {
            return unlessMalformed(() -> file.load(known, layoutSeed, _ -> {}));
        }
    }

    /** Returns the highest lower height that has a checkpoint, or zero. */
    private long dueBelow(long height) {
        long below = height - 1;
        return Math.max(
                below - below % periodBlocks(), epoch.ofHeight(below).start().height());
    }

    private long periodBlocks() {
        return (long) PERIOD_VOLUMES * epoch.genesis().volumes().blocks();
    }

    private boolean isSound(long height) {
        return filed.contains(height) && !damaged.numbersOf(CheckpointFile.KIND).contains(height);
    }

    private void readOwn(
            StateSyncServer server, long height, CheckpointWalk.Wanted wanted, Consumer<CheckpointWalk.Checked> done) {
        if (writing != null && writing.height() == height && !writing.isAbandoned()) {
            server.answerOwn(
                    wanted.query(),
                    answer -> unlessMalformed(() -> wanted.check().apply(answer)),
                    part -> part.ifPresentOrElse(
                            done, () -> host.clock().after(RETRY_MILLIS, () -> readOwn(server, height, wanted, done))));
        }
    }

    /** The head of a file that this node has listed needs nobody's word. */
    private void survey(long height) {
        surveying = true;
        var named = new ArrayList<LedgerHead>();
        var lacking = new BitSet();
        int faults = epoch.execution().faults();
        int honestPeers = honestPeers();
        Runnable giveUp = () -> {
            // Silence shows nothing, unless it may all be that of faulty peers.
            boolean wasMissed = missed.contains(height);
            if (lacking.cardinality() + named.size() >= honestPeers) {
                onUnobtainable(height);
            }
            surveying = false;
            failures++;
            fetcher.reset();
            if (wasMissed && !missed.contains(height)) {
                searchOn();
            }
        };
        Clock.Timer timeout = host.clock().after(SURVEY_MILLIS, giveUp);
        Consumer<LedgerHead> vouched = fetcher.takeUnlessReset(head -> {
            surveying = false;
            timeout.cancel();
            fetcher.reset();
            if (height <= excusedHeight && !filed.contains(height)) {
                keepHead(head);
            } else {
                fetch(head);
            }
        });

        Consumer<NodeId> refused = peer -> {
            lacking.set(peer.index());
            if (lacking.cardinality() >= honestPeers) {
                timeout.cancel();
                giveUp.run();
            }
        };

        Runnable ask = () -> fetcher.survey(
                new ChunkQuery.FilePart(height, 0),
                CheckpointFile::decodeHead,
                head -> {
                    named.add(head);
                    if (head.height() == height && Collections.frequency(named, head) > faults) {
                        vouched.accept(head);
                    }
                },
                refused,
                peer -> lacking.clear(peer.index()));
        if (filed.contains(height)) {
            readOlder(
                    height,
                    0,
                    CheckpointFile::decodeHead,
                    fetcher.takeUnlessReset(own -> own.ifPresentOrElse(vouched, ask)));
        } else {
            ask.run();
        }
    }

    private void keepHead(LedgerHead head) {
        var writes = new Writes();
        CheckpointHeads.put(writes, head.height(), head.encode());
        disk.write(writes, () -> {});
        heads.add(head.height());
        missed.remove(head.height());
        unobtainable.remove(head.height());
        triedRepairs.remove(head.height());
        searchOn();
    }

    /** A wiped node on an old ledger has thousands of checkpoints to ask about, so it waits for no tick between them. */
    private void searchOn() {
        if (!missed.isEmpty()) {
            host.clock().after(0, () -> search(ledgerHeight));
        }
    }

    private int honestPeers() {
        return epoch.execution().size() - 1 - epoch.execution().faults();
    }

    private void onUnobtainable(long height) {
        damaged.onBeyondRepair(CheckpointFile.nameAt(height));
        if (unobtainable.add(height) && !filed.contains(height) && !heads.contains(height)) {
            var note = new Writes();
            CheckpointHeads.putUnobtainable(note, height);
            disk.write(note, () -> {});
        }
        missed.remove(height);
    }

    private void fetch(LedgerHead head) {
        long height = head.height();
        var lackingPart = new BitSet();
        CheckpointBuild.Source source = (number, wanted, done) -> {
            lackingPart.clear();
            Runnable ask = () -> fetcher.fetch(
                    new ChunkQuery.FilePart(height, number),
                    wanted.check(),
                    done,
                    peer -> lackingPart.set(peer.index()));
            readOlder(height, number, wanted.check(), fetcher.takeUnlessReset(own -> own.ifPresentOrElse(done, ask)));
        };
        fetching = new CheckpointBuild(host, disk.files(), epoch, head, source, published -> {
            boolean lackedRoom = fetching != null && fetching.lackedRoom();
            fetching = null;
            failures += published ? 0 : 1;
            if (lackedRoom) {
                // The peers may have been writing theirs when they were first asked.
                if (unobtainable.remove(height) && !heads.contains(height)) {
                    var note = new Writes();
                    CheckpointHeads.remove(note, height);
                    disk.write(note, () -> {});
                }
                missed.add(height);
                retryFromMillis = host.clock().steadyMillis() + REST_MILLIS;
            } else if (!published && lackingPart.cardinality() >= honestPeers()) {
                onUnobtainable(height);
            }
            fetcher.reset();
            onEnded(height, published, "checkpoint_files.fetched");
        });
        fetching.start();
    }

    /** Reads a part of the file that is being replaced, or that has outlived a lost database. */
    private <T> void readOlder(long height, int number, Function<byte[], T> check, Consumer<Optional<T>> done) {
        Epoch known = epoch;
        host.workers()
                .runInBackground(
                        () -> {
                            try (CheckpointFile file = open(known, height)) {
                                return file.part(number).flatMap(part -> unlessMalformed(() -> check.apply(part)));
                            }
                        },
                        done);
    }

    private CheckpointFile open(Epoch known, long height) {
        return new CheckpointFile(disk.files().open(CheckpointFile.nameAt(height)), known.network());
    }

    private void onEnded(long height, boolean published, String metric) {
        if (published) {
            filed.add(height);
            triedRepairs.remove(height);
            missed.remove(height);
            unobtainable.remove(height);
            disk.write(
                    damaged.onFiled(CheckpointFile.nameAt(height), new Writes()),
                    () -> host.monitor().count(metric, 1));
        }
    }

    private static <T> Optional<T> unlessMalformed(Supplier<T> step) {
        try {
            return Optional.of(step.get());
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }
}
