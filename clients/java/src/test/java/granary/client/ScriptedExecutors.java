package granary.client;

import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.port.Clock;
import granary.protocol.port.FixedMembership;
import granary.protocol.port.Host;
import granary.protocol.port.Monitor;
import granary.protocol.port.Network;
import granary.protocol.port.Workers;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The ports of one real client with real signatures, on one thread and in made-up time. A test speaks for the executors. */
public final class ScriptedExecutors implements Clock, Network, Workers, Monitor {
    static final long TIMEOUT_MILLIS = 3000;

    /** The sender of each message that the client had no use for. */
    final List<Peer> unwanted = new ArrayList<>();

    /** What the client has sent to storage nodes. */
    final List<Message> toStorage = new ArrayList<>();

    /** How long the storage nodes take to confirm the client's epoch. */
    long confirmationMillis;

    /** How long after genesis the client started. */
    long ledgerAgeMillis;

    private record Event(long dueMillis, long number, Runnable action) {}

    private final NavigableSet<Event> events =
            new TreeSet<>(Comparator.comparingLong(Event::dueMillis).thenComparingLong(Event::number));
    public final Verifier verifier;
    public final Host host;
    private final ClientMachine client;
    private BiConsumer<NodeId, Message> script = (_, _) -> {};
    private long elapsedMillis;
    private long eventsMade;

    public ScriptedExecutors(Verifier verifier) {
        this.verifier = verifier;
        host = new Host(
                this,
                this,
                this,
                this,
                new SplittableRandom(1),
                new FixedMembership(verifier.epoch(), new Confirmations()));
        client = new ClientMachine(verifier, 0, SampleGenesis.signer("client"), host);
    }

    public void runFor(long millis) {
        var _ = this.<Boolean>answerTo((_, answer) -> after(millis, () -> answer.accept(true)), script);
    }

    /** Puts one question to the client. The script hears each message that the client sends to an executor. */
    <T> T answerTo(BiConsumer<ClientMachine, Consumer<T>> query, BiConsumer<NodeId, Message> script) {
        this.script = script;
        List<T> answers = new ArrayList<>();
        query.accept(client, answers::add);
        while (answers.isEmpty()) {
            Event next = events.removeFirst();
            elapsedMillis = next.dueMillis();
            next.action().run();
        }
        return answers.getFirst();
    }

    void say(NodeId executor, Message message) {
        after(1, () -> client.receive(executor, message));
    }

    @Override
    public long wallMillis() {
        return verifier.genesis().createdMillis() + ledgerAgeMillis + elapsedMillis;
    }

    @Override
    public long steadyMillis() {
        return elapsedMillis;
    }

    @Override
    public Timer after(long delayMillis, Runnable action) {
        var event = new Event(elapsedMillis + Math.max(0, delayMillis), eventsMade++, action);
        events.add(event);
        return () -> events.remove(event);
    }

    @Override
    public void send(Peer to, Message message) {
        if (to instanceof NodeId node && node.layer() == Layer.EXECUTION) {
            script.accept(node, message);
        } else {
            toStorage.add(message);
        }
    }

    @Override
    public boolean isConnected(Peer peer) {
        return true;
    }

    @Override
    public boolean hasRoom(Peer peer) {
        return true;
    }

    @Override
    public void unwanted(Peer sender) {
        unwanted.add(sender);
    }

    @Override
    public <T> void run(Supplier<T> task, Consumer<T> done) {
        after(0, () -> done.accept(task.get()));
    }

    @Override
    public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
        run(task, done);
    }

    @Override
    public void count(String name, long amount) {}

    @Override
    public void gauge(String name, long value) {}

    @Override
    public void time(String stage, long millis) {}

    @Override
    public void blame(Peer peer, Fault fault) {}

    private final class Confirmations implements Clock {
        @Override
        public long wallMillis() {
            return ScriptedExecutors.this.wallMillis();
        }

        @Override
        public long steadyMillis() {
            return elapsedMillis;
        }

        @Override
        public Timer after(long delayMillis, Runnable action) {
            return ScriptedExecutors.this.after(delayMillis + confirmationMillis, action);
        }
    }
}
