package granary.runtime;

import granary.protocol.chain.ChainSegment;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.membership.Directory;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage.AdoptRequest;
import granary.protocol.message.OperatorMessage.EvidenceItem;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.message.OperatorMessage.NonceGiven;
import granary.protocol.message.OperatorMessage.Records;
import granary.protocol.message.OperatorMessage.RecordsRequest;
import granary.protocol.message.OperatorMessage.Reported;
import granary.protocol.message.OperatorMessage.Roots;
import granary.protocol.message.OperatorMessage.RootsRequest;
import granary.protocol.message.OperatorMessage.Status;
import granary.protocol.message.OperatorMessage.StatusRequest;
import granary.protocol.message.OperatorMessage.StopRequest;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.recovery.Stop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/**
 * A client that sends monitoring queries to single nodes, and does not verify their answers. A query is repeated until
 * it is answered, or fails with a {@link TimeoutException}. The client is safe to share between threads.
 */
public final class OperatorClient implements AutoCloseable {
    /** A node's status has the time by its wall clock under this name. */
    static final String WALL_CLOCK_METRIC = "process.wall_millis";

    /** This client adds to each status how far the node's wall clock was ahead of its own, as the answer came. */
    public static final String CLOCK_LEAD_METRIC = "process.clock_lead_millis";

    private static final long REPEAT_MILLIS = 1_000;

    private final HostedClient<RequestMachine> requester;
    private final AtomicLong requests = new AtomicLong();

    private record PendingRequest(Peer node, Message message, CompletableFuture<Message> answer, Class<?> answerKind) {}

    private OperatorClient(HostedClient<RequestMachine> requester) {
        this.requester = requester;
    }

    public static OperatorClient connect(ClientRuntime runtime, Epoch epoch, Signer clientKey) {
        return connect(runtime, DirectorySource.of(epoch), clientKey);
    }

    public static OperatorClient connect(ClientRuntime runtime, DirectorySource source, Signer clientKey) {
        return new OperatorClient(runtime.host(source, clientKey, _ -> true, RequestMachine::new));
    }

    /** Connects to the nodes of one layer only. */
    public static OperatorClient connect(ClientRuntime runtime, DirectorySource source, Signer clientKey, Layer layer) {
        return new OperatorClient(runtime.host(source, clientKey, node -> node.layer() == layer, RequestMachine::new));
    }

    /** The newest directory that the client has learnt of. Unlike the answers, it has been verified. */
    public Directory directory() {
        return requester.directory();
    }

    /** Tells the client of a directory that a client on another runtime has verified. */
    public void offer(Directory verified) {
        requester.offer(() -> verified);
    }

    /** Whether a node has named a directory that the client has yet to fetch. */
    public CompletableFuture<Boolean> awaitsNews(Duration timeout) {
        var answer = new CompletableFuture<Boolean>();
        requester.post(machine -> answer.complete(machine.host.membership().awaitsNews()));
        return answer.completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    /**
     * Submits an amendment to one node, with its newcomers' addresses. The answer is empty if the amendment is now pending there.
     * If it has too few signatures, the node remembers it, and adds them to those that other members submit.
     */
    public CompletableFuture<Optional<AmendmentRefusal>> submit(
            Peer node, Amendment amendment, List<SignedAddress> addresses, Duration timeout) {
        return ask(
                        node,
                        request -> new MembershipMessage.Amend(request, amendment, addresses),
                        MembershipMessage.AmendAnswer.class,
                        timeout)
                .thenApply(answer -> Optional.ofNullable(answer.refusal()));
    }

    /** A newcomer or a leaver may be asked too. */
    public CompletableFuture<Status> status(Peer node, Duration timeout) {
        return ask(node, StatusRequest::new, Status.class, timeout).thenApply(OperatorClient::withClockLead);
    }

    private static Status withClockLead(Status told) {
        var metrics = new TreeMap<>(told.metrics());
        long nowMillis = System.currentTimeMillis();
        metrics.put(CLOCK_LEAD_METRIC, metrics.getOrDefault(WALL_CLOCK_METRIC, nowMillis) - nowMillis);
        return new Status(told.request(), told.status(), metrics, told.version(), told.membership());
    }

    /** Whether the node does not answer because it runs a release that cannot link with this one. */
    public boolean runsOtherRelease(NodeId node) {
        return requester.otherReleases().contains(node);
    }

    public CompletableFuture<Roots> roots(NodeId node, long fromHeight, Duration timeout) {
        return ask(node, request -> new RootsRequest(request, fromHeight), Roots.class, timeout);
    }

    /**
     * The query is answered only once the executor has a seal above that height. Keep at most one such query open at
     * each executor.
     */
    public CompletableFuture<Records> records(NodeId executor, long aboveHeight, Duration timeout) {
        return ask(executor, request -> new RecordsRequest(request, aboveHeight), Records.class, timeout);
    }

    public CompletableFuture<Tip> tip(NodeId orderer, Duration timeout) {
        return ask(orderer, TipRequest::new, Tip.class, timeout);
    }

    /** Asks for one block. Its answer carries no request number, so keep at most one such query open at each node. */
    public CompletableFuture<ChainSegment> block(NodeId node, long height, Duration timeout) {
        return ask(node, _ -> new AncestorsRequest(height, height), Ancestors.class, timeout)
                .thenApply(Ancestors::segment);
    }

    /** Stops an executor, and asks for its report on the block nearest to that height. */
    public CompletableFuture<Reported> report(NodeId executor, Stop stop, long height, Duration timeout) {
        return ask(executor, request -> new StopRequest(request, stop, height), Reported.class, timeout);
    }

    /** Asks an orderer, or a newcomer to ordering, for the nonce by which a recovery clears it of any loss. */
    public CompletableFuture<Hash> nonce(Peer orderer, Stop stop, Duration timeout) {
        return ask(orderer, request -> new StopRequest(request, stop, 0), NonceGiven.class, timeout)
                .thenApply(NonceGiven::nonce);
    }

    public CompletableFuture<Reported> adopt(NodeId executor, RecoveryPlan plan, Duration timeout) {
        return ask(executor, request -> new AdoptRequest(request, plan), Reported.class, timeout);
    }

    public CompletableFuture<EvidenceItem> evidence(Peer node, int index, Duration timeout) {
        return ask(node, request -> new EvidenceRequest(request, index), EvidenceItem.class, timeout);
    }

    @Override
    public void close() {
        requester.close();
    }

    private <A> CompletableFuture<A> ask(Peer node, LongFunction<Message> message, Class<A> kind, Duration timeout) {
        long request = requests.incrementAndGet();
        var pending = new PendingRequest(node, message.apply(request), new CompletableFuture<>(), kind);
        requester.post(machine -> machine.ask(request, pending));
        return pending.answer()
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(kind::cast);
    }

    private static final class RequestMachine implements Machine {
        private final Host host;
        private final Map<Long, PendingRequest> open = new LinkedHashMap<>();

        RequestMachine(Host host) {
            this.host = host;
        }

        @Override
        public void start() {
            host.clock().every(REPEAT_MILLIS, () -> {
                open.values().removeIf(pending -> pending.answer().isDone());
                open.values().forEach(this::send);
            });
        }

        @Override
        public boolean runsUnderAnyVersion() {
            return true;
        }

        void ask(long request, PendingRequest pending) {
            open.put(request, pending);
            send(pending);
        }

        @Override
        public void connected(Peer peer) {
            open.values().stream()
                    .filter(pending -> pending.node().equals(peer))
                    .forEach(this::send);
        }

        @Override
        public void receive(Peer sender, Message message) {
            switch (message) {
                case Status status -> answer(sender, status.request(), message);
                case Roots roots -> answer(sender, roots.request(), message);
                case Records records -> answer(sender, records.request(), message);
                case Tip tip -> answer(sender, tip.nonce(), message);
                case Ancestors _ -> answer(sender, blockRequestAt(sender), message);
                case Reported reported -> answer(sender, reported.request(), message);
                case NonceGiven given -> answer(sender, given.request(), message);
                case EvidenceItem item -> answer(sender, item.request(), message);
                case MembershipMessage.AmendAnswer answer -> answer(sender, answer.request(), message);
                default -> host.network().unwanted(sender);
            }
        }

        private void answer(Peer sender, long request, Message message) {
            PendingRequest pending = open.get(request);
            if (pending != null
                    && pending.node().equals(sender)
                    && pending.answerKind().isInstance(message)) {
                open.remove(request);
                pending.answer().complete(message);
            } else {
                host.network().unwanted(sender);
            }
        }

        private long blockRequestAt(Peer node) {
            return open.entrySet().stream()
                    .filter(entry -> entry.getValue().node().equals(node)
                            && entry.getValue().answerKind() == Ancestors.class)
                    .mapToLong(Map.Entry::getKey)
                    .max()
                    .orElse(0);
        }

        private void send(PendingRequest pending) {
            host.network().send(pending.node(), pending.message());
        }
    }
}
