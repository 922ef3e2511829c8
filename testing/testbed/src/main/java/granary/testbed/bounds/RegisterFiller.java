package granary.testbed.bounds;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.localnet.DemoKeys;
import granary.localnet.NetworkPlan;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Fills one member's share of the register with the largest accounts, and with active and ended holds. */
final class RegisterFiller {
    /** So many accounts with eight keys fit in a transaction. */
    private static final int OPERATIONS_EACH = 20;

    private static final int UNDER_WAY = 50;
    private static final Duration TIMEOUT = Duration.ofMinutes(4);

    private final Genesis genesis;
    private final int member;
    private final GranaryClient client;
    private final List<Signer> signers;
    private final long payer;
    private final RandomGenerator random = new SplittableRandom();

    private RegisterFiller(Genesis genesis, int member, GranaryClient client, DemoKeys keys) {
        this.genesis = genesis;
        this.member = member;
        this.client = client;
        payer = member + 100L * genesis.members().size();
        signers = List.of(keys.memberClient(member), keys.account(payer));
    }

    /** Returns once every member's share is full, and throws if a transaction does not settle. */
    static void fillAll(ClientRuntime runtime, Verifier verifier, DemoKeys keys) {
        IntStream.range(0, verifier.genesis().members().size())
                .mapToObj(member -> CompletableFuture.runAsync(
                        () -> {
                            try (var client = GranaryClient.connect(
                                    runtime, DirectorySource.unstored(verifier), member, keys.memberClient(member))) {
                                new RegisterFiller(verifier.genesis(), member, client, keys).fill();
                            }
                        },
                        Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void fill() {
        int members = genesis.members().size();
        long first = (long) genesis.accounts().count() * members + member;
        settle(LongStream.range(0, NetworkPlan.SPARE.accounts())
                .mapToObj(index -> new Operation.OpenAccount(
                        first + index * members, NetworkPlan.DEMO_ASSET.asset(), mostKeys())));
        List<Transaction> placed = settle(holds());
        settle(placed.stream()
                .flatMap(placing -> IntStream.range(
                                0, placing.body().operations().size())
                        .mapToObj(step -> new Operation.ReleaseHold(HoldId.of(placing.key(), step)))));
        settle(holds());
    }

    private Stream<Operation> holds() {
        Operation hold = new Operation.PlaceHold(payer, payer + 1, 1, payer, payer, Operation.PlaceHold.NEVER);
        return Stream.generate(() -> hold).limit(NetworkPlan.SPARE.holds());
    }

    private List<Transaction> settle(Stream<Operation> operations) {
        var settled = new ArrayList<Transaction>();
        operations
                .gather(Gatherers.windowFixed(OPERATIONS_EACH))
                .gather(Gatherers.windowFixed(UNDER_WAY))
                .forEach(group -> {
                    List<Transaction> signed = Transaction.signTogether(
                            genesis, group.stream().map(this::bodyOf).toList(), signers);
                    signed.stream()
                            .map(transaction -> client.submit(transaction, TIMEOUT))
                            .toList()
                            .forEach(answer -> {
                                if (!(answer.join() instanceof Answer.Settled)) {
                                    throw new IllegalStateException("member " + member + " got " + answer.join());
                                }
                            });
                    settled.addAll(signed);
                });
        return settled;
    }

    private TransactionBody bodyOf(List<Operation> operations) {
        return new TransactionBody(
                TransactionBody.networkTag(genesis),
                TransactionId.at(System.currentTimeMillis(), random),
                Origins.ofMember(member),
                signers.stream().map(Signer::publicKey).toList(),
                operations,
                Bytes.EMPTY);
    }

    private Keyring mostKeys() {
        return new Keyring(
                1, Stream.generate(this::anyKey).limit(Keyring.MAX_KEYS).toList());
    }

    private PublicKey anyKey() {
        var bytes = new byte[32];
        random.nextBytes(bytes);
        return PublicKey.read(new LayoutReader(bytes));
    }
}
