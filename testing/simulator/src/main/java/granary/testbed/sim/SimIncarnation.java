package granary.testbed.sim;

import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.ReleaseTooOldException;
import granary.protocol.membership.Directory;
import granary.protocol.membership.DirectoryHost;
import granary.protocol.membership.Roster;
import granary.protocol.message.Message;
import granary.protocol.port.Clock;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.FixedMembership;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.Network;
import granary.protocol.port.Parallel;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Workers;
import granary.protocol.port.Writes;
import granary.testbed.sim.cost.ProcessThreads;
import granary.testbed.sim.cost.SimThreads;
import granary.testbed.sim.cost.TcpStream;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a process, from its start to its crash: the machine, its thread, and the ports that it was given. */
final class SimIncarnation implements Clock, Network, Workers, DirectoryHost {
    private static final int BACKGROUND_SLOWDOWN = 5;
    private static final long UPKEEP_PERIOD_MILLIS = 50;
    private static final int WORKERS = 4;
    private static final int EXECUTOR_WORKERS = 8;
    private static final long LONGEST_DELAY_MILLIS = 1L << 40;

    private final SimProcess process;
    private final SimWorld world;
    private final long steadyOffsetMillis;
    private final Deque<Runnable> backlog = new ArrayDeque<>();

    /** At an orderer, all the storage nodes' links share one turn, as they do in the runtime. */
    private final SimThreads.Turn holdersTurn;

    /** Null where work takes no time. */
    private final @Nullable ProcessThreads threads;

    private @Nullable Machine machine;
    private boolean paused;
    private long pausedSinceMillis;
    private long pausedMillis;
    private boolean ended;

    SimIncarnation(SimProcess process) {
        this.process = process;
        this.world = process.world;
        this.steadyOffsetMillis = world.random().nextLong(1_000_000) - world.elapsedMillis();
        holdersTurn = new SimThreads.Turn(world.genesis().storage().size());
        int workers = process.isIn(Layer.EXECUTION) ? EXECUTOR_WORKERS : WORKERS;
        threads = world.resources() == null ? null : process.host().newThreads(workers);
    }

    void begin() {
        var host = new Host(
                this, this, this, process.monitor(), world.freshRandom(), new FixedMembership(world.genesis(), this));
        if (process instanceof SimNode) {
            keepUp();
        }
        execute(() -> {
            machine = process.createMachine(this, host);
            machine.start();
        });
    }

    void end() {
        ended = true;
        backlog.clear();
        if (threads != null) {
            threads.end();
        }
    }

    void pause() {
        pausedSinceMillis = paused ? pausedSinceMillis : world.elapsedMillis();
        paused = true;
        if (threads != null) {
            threads.setPaused(true);
        }
    }

    void resume() {
        pausedMillis += paused ? world.elapsedMillis() - pausedSinceMillis : 0;
        paused = false;
        if (threads != null) {
            threads.setPaused(false);
        }
        while (!paused && !backlog.isEmpty()) {
            run(backlog.remove());
        }
    }

    boolean isPaused() {
        return paused;
    }

    long pausedMillis() {
        return pausedMillis;
    }

    boolean hasEnded() {
        return ended;
    }

    Machine machine() {
        return Objects.requireNonNull(machine);
    }

    /** Runs the event on the machine's thread, when that is free. */
    void run(Runnable event) {
        if (threads == null) {
            execute(event);
        } else {
            threads.main().submit(() -> execute(event));
        }
    }

    /** A new stream of frames from the sender to this life, or null where links have no rate. */
    @Nullable
    TcpStream streamFrom(SimProcess sender) {
        var turn = process.isIn(Layer.ORDERING) && sender.isIn(Layer.STORAGE) ? holdersTurn : new SimThreads.Turn(1);
        return threads == null ? null : sender.host().connectTo(process.host(), threads.main(), turn);
    }

    /** Goes on once the disk's thread has dealt with the writes. */
    void write(Writes writes, Runnable handedToDevice) {
        if (threads == null) {
            handedToDevice.run();
        } else {
            threads.write(writes, handedToDevice);
        }
    }

    /** Every event of the machine passes through here. */
    void execute(Runnable event) {
        if (ended) {
            return;
        }
        if (paused) {
            backlog.add(event);
            return;
        }
        world.countEvent(process);
        try {
            event.run();
        } catch (SimFiles.ProcessDied _) {
            world.note(process + " died while it wrote a file");
        } catch (DiskDamagedException damage) {
            process.onDiskDamage(damage);
        } catch (UnreadableDataException problem) {
            process.onUnreadableData(problem);
        } catch (RuntimeException e) {
            if (!process.mayStopItself() && (process.isHonest() || !(e instanceof ReleaseTooOldException))) {
                throw new Violation(process + " threw " + e + " at " + world.elapsedMillis() + " ms", e);
            }
            world.note("faulty " + process + " threw " + e);
            process.crash();
        }
    }

    Timer runAfter(long delayMicros, Runnable event) {
        return world.scheduler().after(delayMicros, () -> run(event));
    }

    @Override
    public Directory found() {
        return process.storedDirectory();
    }

    @Override
    public void save(Directory directory, Runnable durable) {
        process.store(this, directory, durable);
    }

    @Override
    public void follow(Roster roster) {
        if (!ended) {
            process.follow(roster);
        }
    }

    @Override
    public long wallMillis() {
        return process.wallMillis();
    }

    @Override
    public long steadyMillis() {
        return world.elapsedMillis() + steadyOffsetMillis;
    }

    @Override
    public Timer after(long delayMillis, Runnable event) {
        var timer = new MachineTimer(event);
        long lateMicros = world.random().nextInt(1, 500);
        long delayMicros = Math.clamp(delayMillis, 0, LONGEST_DELAY_MILLIS) * 1000 + lateMicros;
        world.scheduler().after(delayMicros, () -> {
            // The runtime forgets a cancelled timer, so one must not cost the thread anything.
            if (threads == null || timer.event != null) {
                run(timer);
            }
        });
        return timer;
    }

    @Override
    public void send(Peer to, Message message) {
        sendToAll(List.of(to), message);
    }

    @Override
    public void sendToAll(Collection<? extends Peer> peers, Message message) {
        if (!ended) {
            world.links().send(process, peers, message);
        }
    }

    @Override
    public boolean isConnected(Peer peer) {
        return isSelf(peer) || process.endsByPeer().containsKey(peer);
    }

    @Override
    public boolean isDrained(Peer peer) {
        return isSelf(peer)
                || process.endsByPeer().getOrDefault(peer, List.of()).stream().anyMatch(LinkEnd::isDrained);
    }

    @Override
    public boolean hasRoom(Peer peer) {
        for (LinkEnd end : process.endsByPeer().getOrDefault(peer, List.of())) {
            if (end.hasRoom()) {
                return true;
            }
        }
        return isSelf(peer);
    }

    @Override
    public <T> void run(Supplier<T> task, Consumer<T> done) {
        if (threads == null) {
            work(world.conditions().taskMicros(), task, done);
        } else {
            work(threads.workers(), task, done);
        }
    }

    @Override
    public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
        if (threads == null) {
            work(world.conditions().taskMicros() * BACKGROUND_SLOWDOWN, task, done);
        } else {
            work(threads.background(), task, done);
        }
    }

    /** The parts run last to first, so that one which relies on an earlier part is found out. */
    @Override
    public Parallel parallel() {
        return (parts, part) -> Parallel.SERIAL.forEach(parts, index -> part.accept(parts - 1 - index));
    }

    @Override
    public boolean isCrowded() {
        return process.isCrowded();
    }

    /** The task runs well before its event, so that what it read from the disk may have changed by then. */
    private <T> void work(int usualMicros, Supplier<T> task, Consumer<T> done) {
        runAfter(process.delayOfWorkMicros(usualMicros / 2), () -> {
            T result = task.get();
            runAfter(process.delayOfWorkMicros(usualMicros / 2), () -> done.accept(result));
        });
    }

    private <T> void work(SimThreads pool, Supplier<T> task, Consumer<T> done) {
        world.afterWork(() -> pool.submit(() -> execute(() -> {
            T result = task.get();
            world.afterWork(() -> run(() -> done.accept(result)));
        })));
    }

    private void keepUp() {
        if (threads != null && !ended) {
            if (!paused) {
                threads.keepUp(UPKEEP_PERIOD_MILLIS);
            }
            world.after(world.random().nextLong(2 * UPKEEP_PERIOD_MILLIS + 1), this::keepUp);
        }
    }

    private boolean isSelf(Peer peer) {
        return process instanceof SimNode && peer.equals(process.roster().self());
    }

    /** Can be cancelled even after it fell due, while the process was paused. */
    private static final class MachineTimer implements Timer, Runnable {
        private @Nullable Runnable event;

        MachineTimer(Runnable event) {
            this.event = event;
        }

        @Override
        public void cancel() {
            event = null;
        }

        @Override
        public void run() {
            if (event != null) {
                event.run();
            }
        }
    }
}
