package granary.testbed.sim;

import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.membership.Directory;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.cost.Hardware;
import granary.testbed.sim.cost.Resources;
import granary.testbed.sim.cost.WorkMeter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Processes, the links between them and the one seeded scheduler that runs them all. Time starts at genesis. */
public final class SimWorld {
    private static final long POLL_MILLIS = 50;

    /** A transfer is saved in 0.1 s, or in 0.7 s past a failed node, and a ledger starts in 0.8 s. */
    private static final long USUAL_DEADLINE_MILLIS = 2000;

    private final TestGenesis keys;
    private final Scheduler scheduler = new Scheduler();
    private final SplittableRandom random;
    private final SimNetwork links;
    private final List<SimProcess> processes = new ArrayList<>();
    private final Map<NodeId, SimNode> seats = new TreeMap<>();
    private final List<Observer> observers = new ArrayList<>();
    private final Map<PublicKey, SimNode> nodesByKey = new HashMap<>();
    private final Directory founding;
    private Directory newest;
    private SimConditions conditions = SimConditions.CALM;
    private @Nullable Resources resources;
    private long deadlineMillis = USUAL_DEADLINE_MILLIS;
    private long traceHash;
    private long events;

    public SimWorld(long seed, NetworkSize size) {
        this(seed, new TestGenesis(size));
    }

    public SimWorld(long seed, TestGenesis keys) {
        this.keys = keys;
        random = new SplittableRandom(seed);
        links = new SimNetwork(this);
        founding = Directory.of(keys.verifier());
        newest = founding;
    }

    /** A world in which links have a rate and work takes time. The keys must charge their work to the same meter. */
    // Hardware turns on the model of links and work, which shows overload: waits of up to 195 s on real machines were
    // under 2 s without it. It is off otherwise, so that every other seed keeps its trace. Turn it on to test waits
    // under load. See journal/simulated-costs.md.
    public SimWorld(long seed, TestGenesis keys, Hardware hardware, WorkMeter meter) {
        this(seed, keys);
        resources = new Resources(scheduler, keys.genesis(), hardware, meter);
    }

    public TestGenesis keys() {
        return keys;
    }

    public Genesis genesis() {
        return keys.genesis();
    }

    /** The directory of the first process that entered the newest epoch. */
    public Directory directory() {
        return newest;
    }

    /** The newest epoch that any process has entered. */
    public Epoch epoch() {
        return newest.epoch();
    }

    public Verifier verifier() {
        return newest.verifier();
    }

    public RandomGenerator random() {
        return random;
    }

    public SimNetwork links() {
        return links;
    }

    public SimConditions conditions() {
        return conditions;
    }

    public void setConditions(SimConditions conditions) {
        this.conditions = conditions;
    }

    public void observe(Observer observer) {
        observers.add(observer);
    }

    /** Creates a node, with the first record on its disk, and starts it. */
    public SimNode start(NodeId id, NodeFactory program) {
        SimNode node = create(id, program);
        node.start();
        return node;
    }

    /** Creates a node that is not yet running. A second one in the same seat is a twin of the first. */
    public SimNode create(NodeId id, NodeFactory program) {
        return create(keys.identity(id), founding, program);
    }

    /** Creates a node with a new key and an empty disk, which is not yet running. It is given the directory with its amendment. */
    public SimNode createNewcomer(NodeId seat, Signer key, Directory given, NodeFactory program) {
        return create(new NodeIdentity(seat, key, given.verifier(), false, Role.NEWCOMER), given, program);
    }

    public <M extends Machine> SimClient<M> startClient(int member, Function<Host, M> program) {
        return startClient(member, founding, program);
    }

    /** Starts a client that is built for the directory's epoch. */
    public <M extends Machine> SimClient<M> startClient(int member, Directory given, Function<Host, M> program) {
        return startClient(member, given.epoch().keyOf(new MemberId(member)), given, program);
    }

    /** Starts a member's or an observer's client, whose key the directory need not name. */
    public <M extends Machine> SimClient<M> startClient(
            int member, PublicKey key, Directory given, Function<Host, M> program) {
        var client = new SimClient<>(this, processes.size(), member, key, given, program);
        add(client);
        client.start();
        return client;
    }

    /** Puts a machine in the seat that does only what the test tells it to. */
    public ScriptedMachine scripted(NodeId id) {
        var scripted = new ScriptedMachine();
        SimNode node = start(id, (_, host, _) -> scripted.livingIn(host));
        node.markFaulty();
        return scripted.seatedIn(node);
    }

    public ScriptedMachine scriptedClient(int member) {
        return scriptedClient(member, founding);
    }

    ScriptedMachine scriptedClient(int member, Directory given) {
        var scripted = new ScriptedMachine();
        SimClient<ScriptedMachine> client = startClient(member, given, scripted::livingIn);
        client.markFaulty();
        return scripted.seatedIn(client);
    }

    /** The node with that key, whatever its role. */
    public SimNode holderOf(PublicKey key) {
        return Objects.requireNonNull(nodesByKey.get(key), () -> "nothing runs with the key " + key);
    }

    /** The holder of the seat in the newest epoch. */
    public SimNode node(NodeId id) {
        return Objects.requireNonNull(seats.get(id), () -> "nothing runs as " + id);
    }

    /** The seated nodes of the newest epoch, in order of index, and without twins. */
    public List<SimNode> nodes(Layer layer) {
        return seats.values().stream()
                .filter(node -> node.id().layer() == layer)
                .toList();
    }

    public List<SimNode> nodes() {
        return List.copyOf(seats.values());
    }

    public List<SimProcess> processes() {
        return Collections.unmodifiableList(processes);
    }

    public long elapsedMillis() {
        return scheduler.nowMicros() / 1000;
    }

    public long elapsedMicros() {
        return scheduler.nowMicros();
    }

    /** The true Unix time, which a process's own clock may miss. */
    public long wallMillis() {
        return genesis().createdMillis() + elapsedMillis();
    }

    public Clock.Timer after(long delayMillis, Runnable action) {
        return scheduler.after(delayMillis * 1000, action);
    }

    public void runFor(long millis) {
        reaches(() -> false, millis);
    }

    /** How long one wait may last, unless it names its own limit. Simulated time is exact, so this is short. */
    public long deadlineMillis() {
        return deadlineMillis;
    }

    /** Sets the deadline of all later waits. A scenario allows about three times what its longest wait takes. */
    public void allowWaitsOf(long millis) {
        deadlineMillis = millis;
    }

    public void runUntil(BooleanSupplier condition) {
        runUntil(condition, deadlineMillis);
    }

    /** Runs until the condition holds, which is tested after every event. It is a violation if it does not in time. */
    public void runUntil(BooleanSupplier condition, long withinMillis) {
        if (!reaches(condition, withinMillis)) {
            throw new Violation("the condition did not hold within " + withinMillis + " ms\n" + describeNodes());
        }
    }

    /** As {@link #runUntil}, for a condition too costly to test after every event. */
    public void pollUntil(Supplier<String> awaited, BooleanSupplier condition) {
        long endMillis = elapsedMillis() + deadlineMillis;
        while (!condition.getAsBoolean()) {
            Violation.unless(
                    elapsedMillis() < endMillis,
                    () -> "waited " + deadlineMillis + " ms in vain for " + awaited.get() + "\n" + describeNodes());
            runFor(POLL_MILLIS);
        }
    }

    /** As {@link #runUntil}, but only says whether the condition came to hold. */
    public boolean reaches(BooleanSupplier condition, long withinMillis) {
        long deadlineMicros = scheduler.nowMicros() + withinMillis * 1000;
        while (!condition.getAsBoolean()) {
            if (!scheduler.step(deadlineMicros)) {
                return condition.getAsBoolean();
            }
        }
        return true;
    }

    /** Covers the time and process of every event, and a sample of the messages. One seed must give one hash. */
    public long traceHash() {
        return traceHash;
    }

    public long events() {
        return events;
    }

    public void note(String event) {
        observers.forEach(observer -> observer.noted(event));
    }

    public String describeNodes() {
        return nodesByKey.values().stream()
                .sorted(Comparator.comparing(SimNode::id).thenComparingInt(SimNode::number))
                .map(node -> "  " + node + (node.isHonest() ? " " : " (faulty) ") + node.status()
                        + (node.isUp() && !node.roster().directory().isEmpty() ? " " + node.membership() : ""))
                .collect(Collectors.joining("\n"));
    }

    SimNode create(NodeIdentity identity, Directory given, NodeFactory program) {
        var node = new SimNode(this, processes.size(), identity, given, program);
        SimNode first = nodesByKey.putIfAbsent(node.key(), node);
        if (first != null) {
            first.markFaulty();
            node.markFaulty();
        } else if (epoch().terms().seat(node.id()).key().equals(node.key())) {
            seats.put(node.id(), node);
        }
        add(node);
        return node;
    }

    void onDirectory(Directory directory) {
        if (directory.epoch().number() > epoch().number()) {
            newest = directory;
            seats.clear();
            epoch().terms()
                    .seated()
                    .forEach(seat -> seats.computeIfAbsent(seat, _ -> nodesByKey.get(epoch().keyOf(seat))));
            note("epoch " + epoch().number() + " begins");
        }
    }

    Scheduler scheduler() {
        return scheduler;
    }

    /** Null unless links have a rate and work takes time. */
    @Nullable
    Resources resources() {
        return resources;
    }

    /** Runs the effect once the work of the running event has taken its time, which may be none. */
    void afterWork(Runnable effect) {
        if (resources == null) {
            effect.run();
        } else {
            resources.meter().afterJob(effect);
        }
    }

    List<Observer> observers() {
        return observers;
    }

    RandomGenerator freshRandom() {
        return random.split();
    }

    long delayMicros(int usualMicros) {
        return conditions.delayMicros(usualMicros, random);
    }

    void countEvent(SimProcess process) {
        events++;
        trace(scheduler.nowMicros() << 10 ^ process.number());
    }

    void trace(long word) {
        traceHash = TraceHash.word(traceHash, word);
    }

    private void add(SimProcess process) {
        processes.forEach(other -> links.lay(other, process));
        processes.add(process);
    }
}
