package granary.runtime;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.port.Clock;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.FixedMembership;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.Monitor;
import granary.protocol.port.Network;
import granary.protocol.port.Parallel;
import granary.protocol.port.Workers;
import granary.runtime.disk.DiskFailedException;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a state machine, from its start to its crash or close. It delivers all the machine's events, timers and
 * task results, and delivers none once it has ended.
 */
final class Incarnation implements Executor, Clock, Workers {
    private static final Logger LOG = LoggerFactory.getLogger(Incarnation.class);

    private static final long TURN_NANOS = 1_000_000;
    private static final long LONGEST_TURN_NANOS = 100 * TURN_NANOS;

    /** A crowded machine splits only work that is this many times as large. One core would not keep up with such blocks. */
    private static final int CROWDED_SPLIT_FACTOR = 3;

    private final EventLoop loop;
    private final WorkerPools pools;
    private final Consumer<Throwable> failed;
    private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean draining = new AtomicBoolean();
    private final AtomicBoolean over = new AtomicBoolean();

    /** Since when the mailbox has waited for its turn. Only the thread that has set {@link #draining} writes it. */
    private long dueNanos;

    /** The loop outlives the machine, so it holds only the timers' keys. An event may refer to a whole ledger. */
    private final Map<Object, Runnable> timedEvents = new ConcurrentHashMap<>();

    /** The first failure ends the incarnation, and is the only one reported, on whichever thread met it. */
    Incarnation(EventLoop loop, WorkerPools pools, Consumer<Throwable> failed) {
        this.loop = loop;
        this.pools = pools;
        this.failed = failed;
    }

    Host host(Network network, Monitor monitor, Epoch epoch) {
        return new Host(this, network, this, monitor, new SecureRandom(), new FixedMembership(epoch, this));
    }

    boolean isOver() {
        return over.get();
    }

    int waitingEvents() {
        return mailbox.size();
    }

    void end() {
        over.set(true);
        timedEvents.clear();
    }

    void fail(Throwable cause) {
        if (over.compareAndSet(false, true)) {
            timedEvents.clear();
            failed.accept(cause);
        }
    }

    /** Runs the event on the calling thread. */
    void attempt(Runnable event) {
        try {
            if (!isOver()) {
                event.run();
            }
        } catch (RuntimeException | Error e) {
            fail(e);
        }
    }

    /** Hands the machine a message. If that throws, the log names the sender, whom members may have to expel. */
    static void deliver(Machine machine, Peer sender, Message message) {
        try {
            machine.receive(sender, message);
        } catch (DiskFailedException | DiskDamagedException ofTheDisk) {
            throw ofTheDisk;
        } catch (RuntimeException | Error e) {
            LOG.error("failed on a {} from {}", message.getClass().getSimpleName(), sender, e);
            throw e;
        }
    }

    /** Queues the event for the machine's thread, from any thread. */
    @Override
    public void execute(Runnable event) {
        if (isOver()) {
            return;
        }
        mailbox.add(event);
        if (draining.compareAndSet(false, true)) {
            try {
                dueNanos = System.nanoTime();
                loop.execute(this::drain);
            } catch (RejectedExecutionException shutDown) {
                end();
            }
        }
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long steadyMillis() {
        return Steady.millis();
    }

    @Override
    public Timer after(long delayMillis, Runnable event) {
        var key = new Object();
        timedEvents.put(key, event);
        if (isOver()) {
            timedEvents.clear();
        }
        var timer = loop.schedule(
                () -> Optional.ofNullable(timedEvents.remove(key)).ifPresent(this::attempt),
                delayMillis,
                TimeUnit.MILLISECONDS);
        return () -> {
            timedEvents.remove(key);
            timer.cancel(false);
        };
    }

    @Override
    public <T> void run(Supplier<T> task, Consumer<T> done) {
        hand(pools.live(), task, done);
    }

    @Override
    public <T> void runBriefly(Supplier<T> task, Consumer<T> done) {
        execute(() -> done.accept(task.get()));
    }

    @Override
    public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
        hand(pools.background(), task, done);
    }

    @Override
    public Parallel parallel() {
        return new Parts(pools, (isCrowded() ? CROWDED_SPLIT_FACTOR : 1) * Parallel.LEAST_SPLIT_LEAVES);
    }

    @Override
    public boolean isCrowded() {
        return CrowdGauge.OF_THIS_MACHINE.isCrowded();
    }

    private <T> void hand(Executor pool, Supplier<T> task, Consumer<T> done) {
        pool.execute(() -> attempt(() -> {
            T result = task.get();
            execute(() -> done.accept(result));
        }));
    }

    /**
     * Netty would run tasks for up to a second before it looked at a socket or a timer, so the mailbox yields after
     * each time slice. It keeps the loop for as long as it had to wait, or a flood of new input would hold up the
     * end of a sync for many rounds.
     */
    private void drain() {
        long nowNanos = System.nanoTime();
        long endNanos = nowNanos + Math.clamp(nowNanos - dueNanos, TURN_NANOS, LONGEST_TURN_NANOS);
        for (Runnable event = mailbox.poll(); event != null; event = mailbox.poll()) {
            attempt(event);
            if (System.nanoTime() - endNanos > 0) {
                break;
            }
        }
        draining.set(false);
        if (!mailbox.isEmpty() && draining.compareAndSet(false, true)) {
            dueNanos = System.nanoTime();
            var _ = loop.schedule(this::drain, 0, TimeUnit.NANOSECONDS);
        }
    }

    private record Parts(WorkerPools pools, int leastLeaves) implements Parallel {
        @Override
        public void forEach(int parts, IntConsumer part) {
            pools.forkAndJoin(parts, part);
        }

        @Override
        public Parallel forLeaves(int leaves) {
            return leaves < leastLeaves ? SERIAL : this;
        }
    }

    /** Counts from a day before the process started, so that a time left at zero reads as long ago. */
    private static final class Steady {
        private static final long ORIGIN_NANOS = System.nanoTime() - TimeUnit.DAYS.toNanos(1);

        static long millis() {
            return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
        }
    }
}
