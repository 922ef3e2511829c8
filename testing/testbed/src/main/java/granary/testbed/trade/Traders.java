package granary.testbed.trade;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.register.Account;
import granary.protocol.register.Catalogue;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws signed transactions of every kind: mostly sound, some racing each other, and every way of being refused. */
public final class Traders {
    private final Genesis genesis;
    private final Market market;
    private final TraderKeys keys;
    private final RandomGenerator random;
    private final PlausibleOperations deals;
    private final RandomOperations blunders;
    private final IssuerDecisions decisions;
    private final Clearings clearings;
    private final IntSupplier version;

    /** The accounts that they open are numbered above {@code firstNumber}, and belong to the first {@code managers} members. They use only what the present version of the protocol has. */
    public Traders(
            Genesis genesis,
            IntSupplier version,
            Market market,
            TraderKeys keys,
            RandomGenerator random,
            int managers,
            long firstNumber) {
        this.genesis = genesis;
        this.market = market;
        this.keys = keys;
        this.random = random;
        this.version = version;
        deals = new PlausibleOperations(genesis.members().size(), managers, market, keys, random, firstNumber);
        blunders = new RandomOperations(market, keys, deals, random);
        clearings = new Clearings(market, random);
        decisions = new IssuerDecisions(genesis.members().size(), market, keys, deals, random);
    }

    /** One transaction, or several that race. */
    public List<Transaction> draw(long nowMillis) {
        List<Operation> operations = operations(nowMillis);
        if (operations.isEmpty()) {
            operations = deals.newAsset(isThird());
        }
        if (operations.size() == 2 && random.nextBoolean()) {
            return operations.stream()
                    .map(step -> signed(newId(nowMillis), anyOrigin(), List.of(step)))
                    .toList();
        }
        TransactionId id = newId(nowMillis);
        long origin = anyOrigin();
        Transaction transaction = signed(id, origin, operations);
        if (origin < genesis.members().size()) {
            // An account and a member of one number each have their own ids.
            return List.of(transaction, signed(id, Origins.ofMember((int) origin), operations));
        }
        return random.nextInt(12) == 0
                ? List.of(transaction, signed(id, origin, List.of(blunders.draw(nowMillis))))
                : List.of(transaction);
    }

    /** More assets than one member may have, as fast as they can be defined. */
    public List<Transaction> hoard(long issuer, long nowMillis) {
        return Stream.generate(() -> Stream.<Operation>generate(() -> new Operation.DefineAsset(
                                deals.newAssetId(issuer), new Goods.Currency("Scrip", 0), issuer))
                        .limit(TransactionBody.MAX_OPERATIONS)
                        .toList())
                .limit(Catalogue.MAX_ASSETS / TransactionBody.MAX_OPERATIONS + 2)
                .map(operations ->
                        sign(TransactionId.at(nowMillis, random), issuer, keys.calledFor(operations), operations))
                .toList();
    }

    private boolean isThird() {
        return version.getAsInt() >= ProtocolVersions.THIRD;
    }

    private List<Operation> operations(long nowMillis) {
        return switch (random.nextInt(isThird() ? 32 : 25)) {
            case 0 -> deals.newAsset(isThird());
            case 1 -> deals.newAccount();
            case 2, 3, 4, 5 -> deals.trade();
            case 6, 7 -> deals.issueOrRedeem();
            case 8, 9, 10, 11 -> deals.placeHolds(nowMillis);
            case 12, 13, 14 -> deals.useHold();
            case 15, 16 -> deals.freezeOrThaw();
            case 17 -> deals.emptyAndClose();
            case 18 -> deals.rekeyAndPay();
            case 19 ->
                Stream.concat(deals.trade().stream(), Stream.of(blunders.draw(nowMillis)))
                        .toList();
            case 25, 26, 27 -> decisions.draw();
            case 28 -> clearings.cover(nowMillis);
            case 29, 30, 31 -> clearings.clear(nowMillis);
            default -> List.of(blunders.draw(nowMillis));
        };
    }

    /** Now and then its window has yet to open. */
    private TransactionId newId(long nowMillis) {
        long aheadMillis = random.nextInt(12) == 0 ? genesis.timing().idSkewMillis() + random.nextLong(4_000) : 0;
        return TransactionId.at(nowMillis + aheadMillis, random);
    }

    /** A few are no member at all. */
    private long anyOrigin() {
        int members = genesis.members().size();
        return market.anyAccount(_ -> true)
                .filter(_ -> random.nextInt(3) > 0)
                .map(Account::number)
                .orElseGet(() -> Origins.ofMember(random.nextInt(20) == 0 ? members : random.nextInt(members)));
    }

    private Transaction signed(TransactionId id, long origin, List<Operation> operations) {
        var signers = new LinkedHashSet<>(
                origin < Origins.ACCOUNT_LIMIT
                        ? keys.ofAccount(origin)
                        : List.of(keys.ofMember((int) (origin - Origins.ofMember(0)))));
        signers.addAll(keys.calledFor(operations));
        var chosen = new ArrayList<>(signers);
        if (chosen.size() > 1 && random.nextInt(10) == 0) {
            chosen.remove(random.nextInt(chosen.size()));
        }
        return sign(id, origin, chosen, operations);
    }

    private Transaction sign(TransactionId id, long origin, List<Signer> wanted, List<Operation> operations) {
        var signers = new LinkedHashMap<PublicKey, Signer>();
        wanted.forEach(signer -> signers.put(signer.publicKey(), signer));
        var body = new TransactionBody(
                TransactionBody.networkTag(genesis),
                id,
                origin,
                List.copyOf(signers.keySet()),
                operations,
                SampleReferences.of(id),
                Bytes.EMPTY);
        return Transaction.signTogether(genesis, List.of(body), List.copyOf(signers.values()))
                .getFirst();
    }
}
