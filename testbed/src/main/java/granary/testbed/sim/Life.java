package granary.testbed.sim;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.port.Clock;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.Network;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Workers;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a process, from its start to its crash: the machine, its thread, and the ports that it was given. */
final class Life implements Clock, Network, Workers {
    private static final int BACKGROUND_SLOWDOWN = 5;
    private static final long LONGEST_DELAY_MILLIS = 1L << 40;

    private final SimProcess process;
    private final World world;
    private final long steadyOffsetMillis;
    private final Deque<Runnable> backlog = new ArrayDeque<>();
    private @Nullable Machine machine;
    private boolean paused;
    private boolean ended;

    Life(SimProcess process) {
        this.process = process;
        this.world = process.world;
        this.steadyOffsetMillis = world.random().nextLong(1_000_000) - world.elapsedMillis();
    }

    void begin() {
        var host = new Host(this, this, this, process.monitor(), world.freshRandom());
        run(() -> {
            machine = process.createMachine(this, host);
            machine.start();
        });
    }

    void end() {
        ended = true;
        backlog.clear();
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        while (!paused && !backlog.isEmpty()) {
            run(backlog.remove());
        }
    }

    boolean isPaused() {
        return paused;
    }

    boolean hasEnded() {
        return ended;
    }

    Machine machine() {
        return Objects.requireNonNull(machine);
    }

    /** Every event of the machine passes through here. */
    void run(Runnable event) {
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
        } catch (DiskDamagedException damage) {
            process.onDiskDamage(damage);
        } catch (UnreadableDataException problem) {
            process.onUnreadableData(problem);
        } catch (RuntimeException e) {
            if (process.isHonest()) {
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
        runAfter(Math.clamp(delayMillis, 0, LONGEST_DELAY_MILLIS) * 1000 + lateMicros, timer);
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
        work(world.weather().taskMicros(), task, done);
    }

    @Override
    public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
        work(world.weather().taskMicros() * BACKGROUND_SLOWDOWN, task, done);
    }

    /** The task runs well before its event, so that what it read from the disk may have changed by then. */
    private <T> void work(int usualMicros, Supplier<T> task, Consumer<T> done) {
        runAfter(process.delayOfWorkMicros(usualMicros / 2), () -> {
            T result = task.get();
            runAfter(process.delayOfWorkMicros(usualMicros / 2), () -> done.accept(result));
        });
    }

    private boolean isSelf(Peer peer) {
        return peer instanceof NodeId node && process.is(node);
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
