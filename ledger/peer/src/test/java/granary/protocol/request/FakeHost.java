package granary.protocol.request;

import granary.protocol.Samples;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.port.Clock;
import granary.protocol.port.FixedMembership;
import granary.protocol.port.Host;
import granary.protocol.port.Monitor;
import granary.protocol.port.Network;
import granary.protocol.port.Workers;
import granary.protocol.verify.Fault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A host whose time passes when the test says so, and whose links only record what they are given. */
final class FakeHost implements Clock, Network, Workers, Monitor {
    static final long TASK_MILLIS = 20;

    record Sent(Peer to, Message message) {}

    private record Due(long atMillis, long order, Runnable event) {}

    final List<Sent> sent = new ArrayList<>();
    final List<Peer> blamed = new ArrayList<>();
    final Set<Peer> disconnected = new HashSet<>();
    /** How many more messages each of these links takes before something waits on it. */
    final Map<Peer, Integer> drainedFor = new HashMap<>();

    private final TreeSet<Due> timers =
            new TreeSet<>(Comparator.comparingLong(Due::atMillis).thenComparingLong(Due::order));
    private long nowMillis;
    private long order;
    private long readingsBeforePause;
    private long pauseMillis;

    Host host() {
        return new Host(this, this, this, this, new Random(1), new FixedMembership(Samples.GENESIS, this));
    }

    void runFor(long millis) {
        long endMillis = nowMillis + millis;
        while (!timers.isEmpty() && timers.first().atMillis <= endMillis) {
            Due next = timers.removeFirst();
            nowMillis = next.atMillis;
            next.event.run();
        }
        nowMillis = endMillis;
    }

    /** Lets time pass, with no timer firing, after so many more readings of the steady clock. */
    void pauseAtReading(int readings, long millis) {
        readingsBeforePause = readings;
        pauseMillis = millis;
    }

    @Override
    public long wallMillis() {
        return nowMillis;
    }

    @Override
    public long steadyMillis() {
        nowMillis += readingsBeforePause-- == 0 ? pauseMillis : 0;
        return nowMillis;
    }

    @Override
    public Timer after(long delayMillis, Runnable event) {
        var due = new Due(nowMillis + delayMillis, order++, event);
        timers.add(due);
        return () -> timers.remove(due);
    }

    @Override
    public void send(Peer to, Message message) {
        sent.add(new Sent(to, message));
        drainedFor.computeIfPresent(to, (_, messages) -> messages - 1);
    }

    @Override
    public boolean isConnected(Peer peer) {
        return !disconnected.contains(peer);
    }

    @Override
    public boolean hasRoom(Peer peer) {
        return isConnected(peer);
    }

    @Override
    public boolean isDrained(Peer peer) {
        return isConnected(peer) && drainedFor.getOrDefault(peer, 1) > 0;
    }

    @Override
    public <T> void run(Supplier<T> task, Consumer<T> done) {
        throw new AssertionError("nothing here is live work");
    }

    @Override
    public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
        after(TASK_MILLIS, () -> done.accept(task.get()));
    }

    @Override
    public void count(String name, long amount) {}

    @Override
    public void gauge(String name, long value) {}

    @Override
    public void time(String stage, long millis) {}

    @Override
    public void blame(Peer peer, Fault fault) {
        blamed.add(peer);
    }
}
