package granary.testbed.bounds;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.Network;
import granary.protocol.register.LeafRange;
import granary.protocol.register.RecordKey;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One connection of a hostile member to each node, on which it asks for more of everything than its quotas allow. */
final class GreedyRequests implements Machine {
    /** Long, because a burst repeats transactions, and so takes capacity from the filling of the id window. */
    private static final long SUBMIT_PERIOD_MILLIS = 60_000;

    private static final long SUBMIT_BURST_MILLIS = 1000;
    private static final long JUNK_PERIOD_MILLIS = 4000;
    private static final Bytes MALFORMED = Bytes.wrap(new byte[Network.MAX_MESSAGE_BYTES - 4096]);

    /** What the hostile members know of the past, and can ask about. Safe to share between threads. */
    static final class History {
        private final List<TransactionKey> keys = new ArrayList<>();
        private final List<BatchHeader> batches = new ArrayList<>();
        private volatile List<Transaction> latest = List.of();

        synchronized void made(List<Transaction> transactions) {
            keys.add(transactions.getFirst().key());
            latest = transactions;
        }

        synchronized void ordered(BatchHeader batch) {
            batches.add(batch);
        }

        private synchronized <T> List<T> draw(List<T> from, int count, RandomGenerator random) {
            return from.isEmpty()
                    ? List.of()
                    : random.ints(count, 0, from.size()).mapToObj(from::get).toList();
        }
    }

    private final Host host;
    private final Genesis genesis;
    private final int member;
    private final History history;
    private final boolean reads;
    private final RandomGenerator random;
    private long request;

    /** @param reads whether the connection reads its answers. One that does not only needs to ask now and then */
    GreedyRequests(Host host, Genesis genesis, int member, History history, boolean reads) {
        this.host = host;
        this.genesis = genesis;
        this.member = member;
        this.history = history;
        this.reads = reads;
        random = host.random();
    }

    @Override
    public void start() {
        host.clock()
                .every(
                        reads ? 200 : 1000,
                        () -> genesis.nodes().stream()
                                .filter(host.network()::hasRoom)
                                .forEach(node -> requestsFor(node)
                                        .forEach(message -> host.network().send(node, message))));
        if (reads) {
            host.clock().every(20, this::submitInBursts);
            Message junk = HeavyJunk.blocks(genesis);
            host.clock().every(JUNK_PERIOD_MILLIS, () -> sendToAnyThatDecodesIt(junk));
        }
    }

    @Override
    public void receive(Peer sender, Message message) {}

    /** An orderer takes no large frame from a member. */
    private void sendToAnyThatDecodesIt(Message junk) {
        NodeId node = genesis.nodes().get(random.nextInt(genesis.nodes().size()));
        if (node.layer() != Layer.ORDERING && host.network().hasRoom(node)) {
            host.network().send(node, junk);
        }
    }

    private List<Message> requestsFor(NodeId node) {
        var messages = new ArrayList<Message>();
        messages.add(new OperatorMessage.EvidenceRequest(request++, 0));
        switch (node.layer()) {
            case ORDERING -> messages.add(new ChainMessage.BlocksRequest(1));
            case STORAGE ->
                history.draw(history.batches, 16, random)
                        .forEach(batch ->
                                messages.add(new StorageMessage.PieceRequest(batch.id(), batch.expiryMillis())));
            case EXECUTION -> addExecutorRequests(messages);
        }
        return messages;
    }

    private void addExecutorRequests(List<Message> messages) {
        int pages = Math.max(1, genesis.accounts().count() >> LeafRange.MAX_LEVEL);
        for (int each = 0; each < 16; each++) {
            var range = new LeafRange(LeafRange.MAX_LEVEL, random.nextInt(pages));
            messages.add(new ClientMessage.Read(request++, range, 0));
            messages.add(new ClientMessage.Lookup(request++, new RecordKey.OfCatalogue(member), 0));
        }
        for (int each = 0; each < 4; each++) {
            messages.add(new ClientMessage.FeedRequest(request++, member, random.nextInt(50_000), 0, 0));
        }
        // A span that reaches beyond the executor's last block is dropped, so they are of several lengths.
        for (long blocks = RefusalPage.MAX_BLOCKS; blocks >= 16; blocks /= 2) {
            messages.add(new ClientMessage.RefusalsRequest(request++, new RefusalQuery(1, 0, blocks)));
        }
        messages.add(new OperatorMessage.RootsRequest(request++, 1));
        messages.add(new OperatorMessage.RecordsRequest(request++, 0));
        if (reads) {
            // Both kinds of watch draw on one quota, so a member that kept it full could ask for no receipts.
            messages.add(new ClientMessage.Watch(
                    member % 3 == 0 ? history.draw(history.keys, ClientMessage.MAX_ITEMS, random) : neverSent()));
        }
    }

    private List<TransactionKey> neverSent() {
        long nowMillis = host.clock().wallMillis();
        return Stream.generate(() -> new TransactionKey(
                        0, TransactionId.at(nowMillis, random), new Hash(random.nextLong(), 0, 0, 0)))
                .limit(ClientMessage.MAX_ITEMS)
                .toList();
    }

    /**
     * All hostile members fill their dispersers' queues in the same second. Half a period later they send the largest
     * submissions, which are quickly checked, and in which only one transaction is valid.
     */
    private void submitInBursts() {
        long phaseMillis = host.clock().wallMillis() % SUBMIT_PERIOD_MILLIS;
        List<Transaction> latest = history.latest;
        NodeId disperser = genesis.disperserOf(member).orElseThrow();
        if (phaseMillis % (SUBMIT_PERIOD_MILLIS / 2) < SUBMIT_BURST_MILLIS
                && !latest.isEmpty()
                && host.network().hasRoom(disperser)) {
            List<Bytes> transactions = phaseMillis < SUBMIT_BURST_MILLIS
                    ? latest.stream().map(Transaction::bytes).toList()
                    : List.of(latest.getFirst().bytes(), MALFORMED);
            host.network().send(disperser, new ClientMessage.Submit(transactions));
        }
    }
}
