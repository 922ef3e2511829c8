package granary.testbed.sim.ledger;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Timing;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.trade.SampleReferences;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws what members send: mostly sound transfers between a few busy accounts, and every way of being refused. */
final class TransactionGenerator {
    private final SimWorld world;
    private final TestGenesis keys;
    private final RandomGenerator random;
    private final int accounts;

    TransactionGenerator(SimWorld world) {
        this.world = world;
        keys = world.keys();
        random = world.random();
        accounts = keys.genesis().accounts().count();
    }

    /** One transaction, or several that belong together. */
    List<Transaction> draw() {
        long from = account();
        return switch (random.nextInt(20)) {
            case 0, 1 -> List.of(signed(newId(), from, List.of(refusable(from)), from));
            case 2 -> List.of(severalSteps(from));
            case 3 -> rivalsForOneId(from);
            case 4 -> strangerAndOwner(from);
            case 5, 6 -> underOneSignature(from);
            case 7 -> List.of(signed(idAtEdgeOfWindow(), from, List.of(payment(from)), from));
            default -> List.of(signed(newId(), from, List.of(payment(from)), from));
        };
    }

    /** A sound transfer whose id is this old. */
    Transaction aged(long millis) {
        long from = account();
        return signed(TransactionId.at(world.wallMillis() - millis, random), from, List.of(payment(from)), from);
    }

    /** The same body under another signature, as a member's system makes when it signs its queue again. */
    Transaction signedAgain(Transaction transaction) {
        TransactionBody body = transaction.body();
        Signer origin = keys.accountSigner(body.origin());
        if (body.claim() != null || !body.signers().equals(List.of(origin.publicKey()))) {
            return transaction;
        }
        List<Hash> bodies = List.of(body.hash(), Hash.ZERO);
        return Transaction.of(
                body, Authorisation.sign(keys.genesis(), origin, bodies).subList(0, 1));
    }

    /** Low numbers are much the likeliest, so that transfers meet and their order matters. */
    long account() {
        return random.nextInt(1 + random.nextInt(1 + random.nextInt(accounts)));
    }

    private Operation payment(long from) {
        long to = (from + 1 + account() % (accounts - 1)) % accounts;
        return new Operation.Transfer(
                from, to, random.nextLong(1, TestGenesis.OPENING_BALANCE >> random.nextInt(1, 8)));
    }

    private Operation refusable(long from) {
        long to = (from + 1) % accounts;
        return switch (random.nextInt(6)) {
            case 0 -> new Operation.Transfer(from, to, Long.MAX_VALUE);
            case 1 -> new Operation.Transfer(from, to, -random.nextInt(2));
            case 2 -> new Operation.Transfer(from, random.nextBoolean() ? accounts : -1, 1);
            case 3 -> new Operation.Transfer(from, from, 1);
            case 4 -> new Operation.Transfer(to, from, 1);
            default -> new Operation.Transfer(from, accounts - 1, TestGenesis.OPENING_BALANCE / 10);
        };
    }

    private Transaction severalSteps(long from) {
        long partner = account();
        Operation last = random.nextBoolean() ? payment(from) : refusable(from);
        return signed(newId(), from, List.of(payment(from), payment(partner), last), from, partner);
    }

    private List<Transaction> rivalsForOneId(long from) {
        TransactionId id = newId();
        return List.of(signed(id, from, List.of(payment(from)), from), signed(id, from, List.of(payment(from)), from));
    }

    /** A stranger tries to use up the owner's id, or to pay from an account that does not exist. */
    private List<Transaction> strangerAndOwner(long from) {
        TransactionId id = newId();
        long claimed = random.nextInt(4) == 0 ? accounts : from;
        return List.of(
                signed(id, claimed, List.of(payment(claimed)), from + 1),
                signed(id, from, List.of(payment(from)), from));
    }

    private List<Transaction> underOneSignature(long from) {
        Signer signer = keys.accountSigner(from);
        List<TransactionBody> bodies = Stream.generate(
                        () -> body(newId(), from, List.of(payment(from)), List.of(signer)))
                .limit(random.nextInt(2, 7))
                .toList();
        List<Authorisation> authorisations = Authorisation.sign(
                keys.genesis(),
                signer,
                bodies.stream().map(TransactionBody::hash).toList());
        return IntStream.range(0, bodies.size())
                .mapToObj(index -> Transaction.of(bodies.get(index), List.of(authorisations.get(index))))
                .toList();
    }

    private TransactionId newId() {
        return TransactionId.at(world.wallMillis(), random);
    }

    /** An id whose window is just about to close, or to open. */
    private TransactionId idAtEdgeOfWindow() {
        Timing timing = keys.genesis().timing();
        long edgeMillis = random.nextBoolean() ? -timing.idWindowMillis() : timing.idSkewMillis();
        return TransactionId.at(world.wallMillis() + edgeMillis + random.nextInt(-200, 600), random);
    }

    private Transaction signed(TransactionId id, long origin, List<Operation> operations, long... keyHolders) {
        List<Signer> signers = Arrays.stream(keyHolders)
                .mapToObj(keys::accountSigner)
                .distinct()
                .toList();
        TransactionBody body = body(id, origin, operations, signers);
        return Transaction.signTogether(keys.genesis(), List.of(body), signers).getFirst();
    }

    private TransactionBody body(TransactionId id, long origin, List<Operation> operations, List<Signer> signers) {
        var memo = new byte[random.nextInt(10) == 0 ? random.nextInt(1000) : 0];
        random.nextBytes(memo);
        List<PublicKey> publicKeys = signers.stream().map(Signer::publicKey).toList();
        return new TransactionBody(
                TransactionBody.networkTag(keys.genesis()),
                id,
                origin,
                publicKeys,
                operations,
                SampleReferences.of(id),
                Bytes.wrap(memo));
    }
}
