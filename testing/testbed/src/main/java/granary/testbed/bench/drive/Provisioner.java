package granary.testbed.bench.drive;

import granary.client.answer.Answer;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Settles what a load needs before it can start, such as accounts and liens, as fast as the ledger will take it. */
public final class Provisioner {
    /** Of one member. At 32 operations each, that is more than a second of its reservation. */
    private static final int MAX_UNDER_WAY = 64;

    private final Genesis genesis;
    private final MemberClients members;
    private final Duration timeout;

    public Provisioner(Genesis genesis, MemberClients members, Duration timeout) {
        this.genesis = genesis;
        this.members = members;
        this.timeout = timeout;
    }

    /** Each signer signs it alone. */
    public Transaction sign(long origin, List<Signer> signers, List<Operation> operations) {
        var body = new TransactionBody(
                TransactionBody.networkTag(genesis),
                TransactionId.at(System.currentTimeMillis(), ThreadLocalRandom.current()),
                origin,
                signers.stream().map(Signer::publicKey).toList(),
                operations,
                Bytes.EMPTY);
        return Transaction.signTogether(genesis, List.of(body), signers).getFirst();
    }

    /** The members send their own transactions at the same time. It throws unless every one of them settles. */
    public void settle(IntFunction<Stream<Transaction>> ofMember) throws TimeoutException {
        var failure = new AtomicReference<@Nullable Answer>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            members.share().members().stream()
                    .map(member ->
                            CompletableFuture.runAsync(() -> send(member, ofMember.apply(member), failure), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        if (failure.get() != null) {
            throw new TimeoutException("a transaction that prepares the load is " + failure.get());
        }
    }

    /** Opens and funds the plan's accounts in a shuffled order, so that where one lies says nothing of its number. */
    public void openAccounts(LocalNetwork network) throws TimeoutException {
        NetworkPlan plan = network.plan();
        AssetId asset = plan.asset().asset();
        Signer issuer = network.keys().account(plan.asset().issuer());
        settle(member -> {
            List<Signer> signers = List.of(network.clientKey(member), issuer);
            var own = new ArrayList<Long>();
            LongStream.iterate(member, number -> number < plan.accounts(), number -> number + NetworkPlan.MEMBERS)
                    .forEach(own::add);
            Collections.shuffle(own, new SplittableRandom(member));
            return own.stream()
                    .gather(Gatherers.windowFixed(TransactionBody.MAX_OPERATIONS / 2))
                    .map(numbers -> sign(
                            Origins.ofMember(member),
                            signers,
                            numbers.stream()
                                    .flatMap(number -> Stream.<Operation>of(
                                            new Operation.OpenAccount(
                                                    number,
                                                    asset,
                                                    Keyring.of(members.keys().publicKeyOf(number))),
                                            new Operation.Issue(asset, number, plan.openingBalance())))
                                    .filter(step -> !(step instanceof Operation.Issue issue && issue.amount() == 0))
                                    .toList()));
        });
    }

    private void send(int member, Stream<Transaction> transactions, AtomicReference<@Nullable Answer> failure) {
        var places = new Semaphore(MAX_UNDER_WAY);
        transactions.takeWhile(_ -> failure.get() == null).forEach(transaction -> {
            places.acquireUninterruptibly();
            members.client(member).submit(transaction, timeout, answer -> {
                if (!(answer instanceof Answer.Settled)) {
                    failure.compareAndSet(null, answer);
                }
                places.release();
            });
        });
        places.acquireUninterruptibly(MAX_UNDER_WAY);
    }
}
