package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.client.answer.RangeReading;
import granary.client.peer.LinkProbe;
import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.ClientMessage.Absent;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.message.ClientMessage.Displaced;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.ClientMessage.Read;
import granary.protocol.message.ClientMessage.Watch;
import granary.protocol.message.Message;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Absence;
import granary.protocol.state.Displacement;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One real client among scripted storage nodes and executors. They are honest until a test gives them another part. */
final class Stage {
    static final long TIMEOUT_MILLIS = 120_000;

    private static final long BLOCK_MILLIS = 100;
    private static final long IDLE_BLOCK_MILLIS = 1000;

    /** An answer, and how much simulated time it took. */
    static final class Call {
        Answer answer;
        long tookMillis;
    }

    final SimWorld world;
    final TestGenesis keys;
    final Genesis genesis;
    final ScriptedProofs chain;
    final SimClient<ClientMachine> client;
    final ScriptedStorage storage;

    boolean ordering = true;

    /** Whether each block has a transfer of some other client. */
    boolean othersPay;

    private final Map<NodeId, ScriptedMachine> puppets = new TreeMap<>();
    private final Map<NodeId, Consumer<Message>> voices = new TreeMap<>();
    private final Map<NodeId, Set<TransactionKey>> watches = new TreeMap<>();
    private final Map<NodeId, Peer> clientAt = new TreeMap<>();
    private final List<ScriptedStorage.CertifiedKeys> certified = new ArrayList<>();
    private final List<Call> calls = new ArrayList<>();
    private int unanswered;
    private boolean lastBlockHadBatches;
    private long queueFreeMillis;

    private Stage(TestGenesis keys) {
        this.keys = keys;
        genesis = keys.genesis();
        world = new SimWorld(7, keys);
        chain = new ScriptedProofs(keys, world.wallMillis());
        storage = new ScriptedStorage(world, certified::add);
        puppets.putAll(storage.puppets());
        genesis.execution().nodes().forEach(this::seatExecutor);
        client = world.startClient(0, host -> new ClientMachine(keys.verifier(), 0, keys.memberSigner(0), host));
        order();
        world.runFor(1500);
    }

    /** The member has no other shared disperser to turn to. */
    Stage(NetworkSize size, Timing timing) {
        this(new TestGenesis(size, timing, TestGenesis.ACCOUNTS).withOneDisperser());
    }

    static Stage withNineDispersers() {
        return new Stage(new TestGenesis(NetworkSize.FULL, Timing.STANDARD, TestGenesis.ACCOUNTS));
    }

    Stage(NetworkSize size) {
        this(size, Timing.STANDARD);
    }

    NodeId disperser() {
        return genesis.disperserOf(0).orElseThrow();
    }

    ScriptedMachine scripted(NodeId node) {
        return puppets.get(node);
    }

    Transaction transfer(long amount) {
        return keys.transfer(TransactionId.at(world.wallMillis(), world.random()), 0, 1, amount);
    }

    Call submit(Transaction transaction, long timeoutMillis) {
        var call = new Call();
        long sentMillis = world.elapsedMillis();
        calls.add(call);
        unanswered++;
        client.run(() -> client.machine().submit(transaction, timeoutMillis, answer -> {
            assertThat(call.answer).as("an earlier answer").isNull();
            call.answer = answer;
            call.tookMillis = world.elapsedMillis() - sentMillis;
            unanswered--;
        }));
        return call;
    }

    Answer answerTo(Transaction transaction) {
        Call call = submit(transaction, TIMEOUT_MILLIS);
        awaitAnswers();
        return call.answer;
    }

    /** Submits 200 transfers a second for that long. */
    List<Call> load(long millis) {
        int first = calls.size();
        for (long elapsed = 0; elapsed < millis; elapsed += 5) {
            submit(transfer(1), TIMEOUT_MILLIS);
            world.runFor(5);
        }
        return List.copyOf(calls.subList(first, calls.size()));
    }

    void awaitAnswers() {
        world.runUntil(() -> unanswered == 0);
    }

    Optional<RangeReading> read(int account, long timeoutMillis) {
        var answers = new ArrayList<Optional<RangeReading>>();
        client.run(() -> client.machine().read(LeafRange.of(account), timeoutMillis, answers::add));
        world.runUntil(() -> !answers.isEmpty(), timeoutMillis + 100);
        return answers.getFirst();
    }

    /** The copies of transactions that the client has sent, to its disperser and in its own lane. */
    int offeredInAll() {
        return storage.offered.values().stream().mapToInt(Integer::intValue).sum() + inOwnLane();
    }

    int inOwnLane() {
        return storage.ownLane.stream().mapToInt(batch -> batch.keys().size()).sum();
    }

    /** The executor changes whatever it would have said. */
    void executorSays(NodeId executor, UnaryOperator<Message> lie) {
        voices.put(executor, message -> tell(executor, lie.apply(message)));
    }

    void executorLags(NodeId executor, long millis) {
        voices.put(executor, message -> world.after(millis, () -> tell(executor, message)));
    }

    /** All that executors say passes through one queue, as when the client itself is short of CPU. */
    void resultsTrickleIn(long millisPerResult) {
        for (NodeId executor : genesis.execution().nodes()) {
            voices.put(executor, message -> {
                int results =
                        message instanceof Outcomes outcomes ? outcomes.blocks().size() : 0;
                queueFreeMillis = Math.max(queueFreeMillis, world.elapsedMillis()) + results * millisPerResult;
                world.after(queueFreeMillis - world.elapsedMillis(), () -> tell(executor, message));
            });
        }
    }

    long watchedInAll() {
        return genesis.execution().nodes().stream()
                .flatMap(executor -> scripted(executor).received(Watch.class).stream())
                .mapToLong(watch -> watch.keys().size())
                .sum();
    }

    void tell(NodeId node, Message message) {
        scripted(node).process().run(() -> scripted(node).send(clientAt.get(node), message));
    }

    void forgetWatches() {
        watches.values().forEach(Set::clear);
    }

    private void seatExecutor(NodeId executor) {
        executorSays(executor, UnaryOperator.identity());
        watches.put(executor, new LinkedHashSet<>());
        ScriptedMachine scripted =
                world.scripted(executor).on(Message.class, (peer, _) -> clientAt.put(executor, peer));
        scripted.on(Watch.class, (_, watch) -> {
            watches.get(executor).addAll(watch.keys());
            answerWatches(executor, watch.keys());
        });
        scripted.on(Read.class, (_, read) -> {
            if (read.floorHeight() <= chain.seal().height()) {
                voices.get(executor)
                        .accept(new Found(
                                read.request(),
                                chain.seal(),
                                chain.account(read.range().first())));
            }
        });
        scripted.on(TipRequest.class, (_, request) -> {
            var tip = new Tip(request.nonce(), BlockHeader.first(genesis), null, null);
            if (LinkProbe.isAnswer(tip)) {
                voices.get(executor).accept(tip);
            }
        });
        puppets.put(executor, scripted);
    }

    private void answerWatches(NodeId executor, List<TransactionKey> which) {
        var results = new ArrayList<BlockResults>();
        for (TransactionKey key : which) {
            Optional<BlockResults> result = chain.answerTo(key);
            result.ifPresent(results::add);
            if (result.isPresent() || chain.hasClosed(key)) {
                watches.get(executor).remove(key);
            }
            if (result.isPresent()
                    && !result.get().results().getFirst().result().key().equals(key)) {
                voices.get(executor)
                        .accept(new Displaced(keys.identity(executor).signed(new Displacement(key))));
            }
            if (result.isEmpty() && chain.hasClosed(key)) {
                voices.get(executor).accept(new Absent(keys.identity(executor).signed(new Absence(key))));
            }
        }
        voices.get(executor).accept(new Outcomes(chain.seal(), results));
    }

    private void order() {
        world.after(BLOCK_MILLIS, this::order);
        // As in the real ledger, a block with batches is followed by another at once.
        boolean due = othersPay
                || !certified.isEmpty()
                || lastBlockHadBatches
                || world.wallMillis() - chain.seal().timeMillis() >= IDLE_BLOCK_MILLIS;
        if (ordering && due) {
            long timeMillis = world.wallMillis();
            var block = new ArrayList<TransactionKey>();
            certified.stream()
                    .filter(batch -> batch.cutMillis() <= timeMillis && timeMillis <= batch.expiryMillis())
                    .forEach(batch -> block.addAll(batch.keys()));
            if (othersPay) {
                block.add(transfer(1).key());
            }
            lastBlockHadBatches = !block.isEmpty();
            certified.removeIf(batch -> batch.cutMillis() <= timeMillis);
            world.after(BLOCK_MILLIS / 2, () -> seal(timeMillis, block));
        }
    }

    private void seal(long timeMillis, List<TransactionKey> block) {
        chain.append(timeMillis, block);
        watches.forEach((executor, open) -> {
            if (!open.isEmpty()) {
                answerWatches(executor, List.copyOf(open));
            }
        });
    }
}
