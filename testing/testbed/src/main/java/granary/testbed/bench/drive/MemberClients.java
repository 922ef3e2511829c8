package granary.testbed.bench.drive;

import granary.client.GranaryClient;
import granary.client.keys.Claimant;
import granary.client.keys.PaymentSecret;
import granary.client.sign.SigningMode;
import granary.client.sign.SigningQueue;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.MemberId;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.testbed.bench.fault.FaultSwitches;
import granary.testbed.bench.fault.Faultable;
import granary.testbed.bench.fault.FaultedMember;
import granary.testbed.bench.load.MemberShare;
import granary.testbed.bench.measure.Usage;
import granary.testbed.byzantine.plan.AdversaryIdentity;
import granary.testbed.history.input.InvoiceNumbers;
import granary.testbed.link.LinkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;

/** The 45 members, or a share of them, each with a client and a signing queue of its own. They share nothing but threads. */
public final class MemberClients implements AutoCloseable {
    private static final Bytes NO_MEMO = Bytes.wrap(new byte[0]);

    private final LocalNetwork network;
    private final ClientRuntime runtime;
    private final ClientRuntime liarsRuntime;
    private final ForkJoinPool signingThreads;
    private final SigningKeyCache keys;
    private final MemberShare share;
    private final Set<Integer> liars;
    private final List<GranaryClient> clients = new ArrayList<>();
    private final List<FaultedMember> faulted = new ArrayList<>();
    private final List<SigningQueue> queues = new ArrayList<>();
    private final List<KeyedSigning> keyed = new ArrayList<>();

    /**
     * The liars' clients have threads of their own, so that a flood holds up an honest member only through the ledger.
     *
     * @param spareBesideAKey the bytes that a transfer with a payment key leaves, or empty if transfers have no keys
     */
    public MemberClients(
            LocalNetwork network,
            MemberShare share,
            int transactionBytes,
            OptionalInt spareBesideAKey,
            Optional<LinkConditions> links,
            Set<Integer> liars,
            FaultSwitches faultSwitches) {
        this.network = network;
        this.share = share;
        this.liars = Set.copyOf(liars);
        int cores = Runtime.getRuntime().availableProcessors();
        int threads = network.hosted().isEmpty() ? Math.max(2, cores * 3 / 4) : Math.clamp(cores / 4, 2, 8);
        runtime = new ClientRuntime(threads);
        liarsRuntime = liars.isEmpty() ? runtime : new ClientRuntime(Math.max(2, threads / 2));
        signingThreads = new ForkJoinPool(
                Math.max(threads, cores / 2), ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);
        keys = new SigningKeyCache(network);
        SigningMode signing =
                network.plan().signing() == NetworkPlan.Signing.EACH ? SigningMode.EACH : SigningMode.SHARED;
        for (int member : share.members()) {
            var verifier = new Verifier(network.epoch(), Ed25519.SCHEME);
            Signer key = network.clientKey(member);
            boolean lies = liars.contains(member);
            faulted.add(new FaultedMember(
                    links,
                    lies ? Optional.of(new AdversaryIdentity(new MemberId(member), key, verifier)) : Optional.empty(),
                    faultSwitches));
            clients.add(GranaryClient.connect(
                    (lies ? liarsRuntime : runtime).with(faulted.getLast()),
                    DirectorySource.of(network.directory()),
                    member,
                    key));
            queues.add(new SigningQueue(network.genesis(), signing, transactionBytes, signingThreads));
            spareBesideAKey.ifPresent(spareBytes -> keyed.add(new KeyedSigning(
                    network.dir().resolve("bench-key-cache"),
                    clients.getLast(),
                    new Claimant(
                            network.genesis(),
                            member,
                            key,
                            PaymentSecret.of(network.epoch(), network.keys().memberClient(member)),
                            KeyLog.REQUESTS),
                    signing,
                    transactionBytes,
                    spareBytes,
                    signingThreads)));
        }
    }

    public GranaryClient client(int member) {
        return clients.get(member / share.count());
    }

    public Faultable faultable(int member) {
        return faulted.get(member / share.count());
    }

    public SigningKeyCache keys() {
        return keys;
    }

    public MemberShare share() {
        return share;
    }

    public long signaturesMade() {
        return queues.stream().mapToLong(SigningQueue::signaturesMade).sum()
                + keyed.stream().mapToLong(KeyedSigning::signaturesMade).sum();
    }

    /** The figures of all clients, added up. What the liars have dispersed is left out. */
    public Map<String, Long> figures() {
        var sums = new TreeMap<String, Long>();
        for (int member : share.members()) {
            client(member).metrics().forEach((name, value) -> {
                if (!liars.contains(member) || !name.equals(Usage.DISPERSED_BYTES)) {
                    sums.merge(name, value, Long::sum);
                }
            });
        }
        return sums;
    }

    /** The highest height that any member has seen saved. */
    public long highestFloor() {
        return clients.stream().mapToLong(GranaryClient::floor).max().orElse(0);
    }

    /** Tells every member of the highest height that any has seen. Never inside the measured period. */
    public void shareFloor() {
        long floor = highestFloor();
        clients.forEach(client -> client.raiseFloor(floor));
    }

    boolean shareKeys() {
        return network.plan().signing() == NetworkPlan.Signing.SHARED;
    }

    public Executor threads() {
        return signingThreads;
    }

    CompletableFuture<Transaction> sign(int member, TransactionId id, Operation.Transfer transfer) {
        Signer payer = keys.of(transfer.from());
        TransactionBody body = TransactionBody.transfer(network.genesis(), id, payer.publicKey(), transfer, NO_MEMO)
                .withReference(InvoiceNumbers.of(transfer.from(), transfer.to(), transfer.amount()));
        int place = member / share.count();
        return keyed.isEmpty()
                ? queues.get(place).sign(body, payer)
                : keyed.get(place).sign(body, payer);
    }

    @Override
    public void close() {
        keyed.forEach(KeyedSigning::close);
        clients.forEach(GranaryClient::close);
        Stream.of(runtime, liarsRuntime).distinct().forEach(ClientRuntime::close);
        signingThreads.shutdown();
    }
}
