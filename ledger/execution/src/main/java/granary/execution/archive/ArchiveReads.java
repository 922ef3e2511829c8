package granary.execution.archive;

import granary.protocol.genesis.ClientId;
import granary.protocol.limit.FairScheduler;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Writes;
import granary.protocol.rows.LostRowsException;
import granary.protocol.rows.PrunedRowsException;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** Schedules and rate-limits the background reads of an archive. */
final class ArchiveReads {
    /** This rate limits the disk reads of all members together, which run on one of the two background threads. */
    private static final long MEMBERS_BYTES_PER_SECOND = 256 << 20;

    /** The burst that {@link #MEMBERS_BYTES_PER_SECOND} allows. */
    private static final long MEMBER_BURST_BYTES = 4 << 20;

    /** A task costs this much beyond what it reads. */
    private static final long TASK_COST_BYTES = 16 << 10;

    /** How soon a read that met damaged rows is tried again. */
    private static final long LOST_RETRY_MILLIS = 1000;

    private final Host host;
    private final Disk disk;
    private final FairScheduler members;

    /** The reads that are waiting or running, by how often the archive had been pruned when they were asked for. */
    private final NavigableMap<Long, Integer> openReads = new TreeMap<>();

    private long prunings;

    ArchiveReads(Host host, Disk disk) {
        this.host = host;
        this.disk = disk;
        members = new FairScheduler(host.clock(), MEMBERS_BYTES_PER_SECOND, MEMBER_BURST_BYTES, 1);
    }

    void onPruned() {
        prunings++;
    }

    /** Whether a read is open that was asked for before the last pruning. */
    boolean areAnyStale() {
        return !openReads.headMap(prunings).isEmpty();
    }

    private void afterWritten(Runnable written) {
        disk.write(new Writes(), written);
    }

    /**
     * Runs a task in the background, once it is sure to find everything that has been appended. If it meets damaged rows, it runs again
     * until they have been repaired. If it meets pruned rows, it is dropped, since whoever fetches old history has been stopped.
     */
    <T> void query(Supplier<T> task, Consumer<T> done) {
        new Read<>(done, () -> {}).attempt(ended -> host.workers().runInBackground(() -> Attempt.of(task), ended));
    }

    /** Runs a task as {@link #query} does, but only once, and also gives the callback its cost, so that a peer can be charged. */
    <T> void queryMetered(Function<ArchiveReader, T> task, ObjLongConsumer<T> done) {
        Runnable close = openRead();
        afterWritten(() -> runMetered(task, (result, costBytes) -> {
            close.run();
            done.accept(result, costBytes);
        }));
    }

    /**
     * Works as {@link #query} does, but in the member's turn and under its rate limit. The caller bounds how many tasks
     * a member has in flight.
     *
     * @param ifPruned the result of a task that meets pruned rows
     */
    <T> void queryFor(ClientId client, Function<ArchiveReader, T> task, T ifPruned, Consumer<T> done) {
        new Read<>(done, () -> done.accept(ifPruned))
                .attempt(ended -> members.submit(
                        client,
                        finished -> runMetered(reader -> Attempt.of(() -> task.apply(reader)), (attempt, costBytes) -> {
                            finished.accept(costBytes);
                            ended.accept(attempt);
                        })));
    }

    private Runnable openRead() {
        long pruned = prunings;
        openReads.merge(pruned, 1, Integer::sum);
        return () -> openReads.computeIfPresent(pruned, (_, open) -> open == 1 ? null : open - 1);
    }

    /** Has no result if the task met rows that are damaged or pruned. */
    private record Attempt<T>(Optional<T> result, boolean pruned) {
        static <T> Attempt<T> of(Supplier<T> task) {
            try {
                return new Attempt<>(Optional.of(task.get()), false);
            } catch (LostRowsException e) {
                return new Attempt<>(Optional.empty(), e instanceof PrunedRowsException);
            }
        }
    }

    private final class Read<T> {
        private final Runnable close = openRead();
        private final Consumer<T> done;
        private final Runnable ifPruned;

        Read(Consumer<T> done, Runnable ifPruned) {
            this.done = done;
            this.ifPruned = ifPruned;
        }

        void attempt(Consumer<Consumer<Attempt<T>>> run) {
            afterWritten(() -> run.accept(ended -> {
                if (ended.result.isPresent() || ended.pruned) {
                    close.run();
                    ended.result.ifPresentOrElse(done, ifPruned);
                } else {
                    host.clock().after(LOST_RETRY_MILLIS, () -> attempt(run));
                }
            }));
        }
    }

    private <T> void runMetered(Function<ArchiveReader, T> task, ObjLongConsumer<T> done) {
        var reader = new ArchiveReader(disk);
        host.workers()
                .runInBackground(
                        () -> task.apply(reader), result -> done.accept(result, TASK_COST_BYTES + reader.costBytes()));
    }
}
