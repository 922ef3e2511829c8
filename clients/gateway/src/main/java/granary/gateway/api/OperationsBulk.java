package granary.gateway.api;

import granary.client.keys.TimedSigning;
import granary.client.sign.SharedSigning;
import granary.client.trade.ProofBundle;
import granary.gateway.access.Signatories;
import granary.gateway.access.TokenGrant;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.http.RequestFields;
import granary.gateway.keys.BulkOpening;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A bulk of transactions of any operations. They share their reads and signatures, and each runs or is refused by itself. */
final class OperationsBulk implements PaymentRequest {
    static final String TRANSACTIONS = "transactions";

    private static final int SHARED_SIGNATURE_BYTES = Authorisation.encodedBytes(0, Authorisation.MAX_BODIES);

    private final SigningMeans means;
    private final ApiCall call;
    private final List<OperationsOrder> orders;
    private final List<Signatories> signatories = new ArrayList<>();

    /** What the ledger has of all that some transactions name. */
    private record Named(ProofBundle records, BulkCheck check) {}

    OperationsBulk(SigningMeans means, ApiCall call, JsonNode transactions) {
        this.means = means;
        this.call = call;
        orders = BulkItems.read(
                TRANSACTIONS, transactions, json -> orderIn(json, call.grant()), OperationsOrder::labels);
    }

    @Override
    public int size() {
        return orders.size();
    }

    @Override
    public BulkOpening opening() {
        return BulkOpening.of(
                size(),
                Signatories.ofAll(signatories),
                signatories.stream().allMatch(each -> each.origins().size() == 1));
    }

    @Override
    public Optional<TransactionId> chosenId(int place) {
        return orders.get(place).labels().id();
    }

    @Override
    public SortedMap<Integer, Transaction> sign(SortedMap<Integer, Stamp> stamps, Optional<Begun> begun) {
        Named named = read(stamps.keySet().stream().map(orders::get).toList(), begun.isEmpty());
        var gate = new PaymentGate(means.services(), call);
        signatories.clear();
        var bodies = new TreeMap<Integer, TransactionBody>();
        var signers = new HashMap<List<PublicKey>, List<Signer>>();
        stamps.forEach((place, stamp) -> {
            try {
                OperationsOrder.Allowed allowed = orders.get(place).check(means, gate, named.records(), stamp);
                if (begun.isEmpty()) {
                    named.check().requireSound(allowed.body());
                }
                signatories.add(allowed.signatories());
                bodies.put(place, requireRoomToShare(allowed.body().withClaim(allowed.claim())));
                signers.putIfAbsent(allowed.body().signers(), allowed.signers());
            } catch (RuntimeException failure) {
                setAside(place, begun, failure);
            }
        });

        Iterator<Transaction> next = SharedSigning.signGroups(
                        means.genesis(),
                        List.copyOf(bodies.values()),
                        _ -> "",
                        group -> TimedSigning.within(
                                Objects.requireNonNull(
                                        signers.get(group.getFirst().signers())),
                                call::timeLeft))
                .iterator();
        var signed = new TreeMap<Integer, Transaction>();
        bodies.keySet().forEach(place -> signed.put(place, next.next()));
        return signed;
    }

    @Override
    public boolean mayHaveOrigin(long origin) {
        return orders.stream()
                .anyMatch(order -> order.mayHaveOrigin(origin, means.services().epoch()));
    }

    /** Release 0.2 had no such request. */
    @Override
    public boolean isDoneBy(List<TransactionBody> bodies) {
        return false;
    }

    /** A free number is found by trying the whole request again, which a bulk's other transactions would not allow. */
    private static OperationsOrder orderIn(JsonNode json, TokenGrant grant) {
        OperationsOrder order = OperationsOrder.read(new RequestFields(json, OperationsOrder.FIELDS), grant);
        if (order.json().valueStream().anyMatch(each -> AccountNumbers.isOpening(each) && each.has("member"))) {
            throw Problem.BAD_REQUEST.because("in a bulk, an opening names its 'account', and no 'member'");
        }
        return order;
    }

    /**
     * Reads the holds, the accounts and the returned entries side by side. The few other records, such as assets, are read
     * when they are needed.
     *
     * @param forCheck whether to read what only the check for mistakes needs: what clearings' positions name, and earlier returns
     */
    private Named read(List<OperationsOrder> open, boolean forCheck) {
        Supplier<ProofBundle> present =
                () -> ProofBundle.from(means.genesis(), means.services().client(), call::timeLeft);
        ProofBundle records = present.get();
        List<JsonNode> operations =
                open.stream().flatMap(order -> order.json().valueStream()).toList();
        List<JsonNode> positions = operations.stream()
                .filter(_ -> forCheck)
                .flatMap(operation -> operation.path("positions").valueStream())
                .toList();
        var holds = new HashMap<HoldId, Hold>();
        readHolds(operations, records, holds);
        Stream<Long> ofHolds = List.copyOf(holds.values()).stream()
                .map(Hold::terms)
                .flatMap(terms -> Stream.of(terms.from(), terms.to(), terms.poster(), terms.releaser()));
        // No signature needs the positions' proofs, so they are not kept.
        positions.stream()
                .gather(Gatherers.windowFixed(NetPosition.MAX_IN_TRANSACTION))
                .forEach(some -> readHolds(some, present.get(), holds));
        Stream<Long> named = LongStream.concat(
                        open.stream().flatMapToLong(OperationsOrder::numbersNamed),
                        positions.stream()
                                .flatMapToLong(position -> OperationsOrder.numberIn(position.path("account"))))
                .filter(number -> number >= 0 && number < Origins.ACCOUNT_LIMIT)
                .boxed();
        var accounts =
                new HashMap<>(means.payers().read(Stream.concat(named, ofHolds).toList(), call));
        List<Entry> payments = means.entries().fetch(records, returnedIn(operations, accounts));
        List<Long> repaid = payments.stream()
                .map(Entry::counterparty)
                .filter(number -> number >= 0 && !accounts.containsKey(number))
                .distinct()
                .toList();
        if (!repaid.isEmpty()) {
            accounts.putAll(means.payers().read(repaid, call));
        }
        ProofBundle visible = means.services().forToken(records, call).withAccounts(accounts);
        Map<RecordKey, Long> returned = forCheck ? ReturnedAmounts.of(payments, present) : Map.of();
        return new Named(visible, new BulkCheck(accounts, holds, returned, visible));
    }

    private static void readHolds(List<JsonNode> naming, ProofBundle records, Map<HoldId, Hold> into) {
        List<RecordKey> keys =
                naming.stream().flatMap(OperationsBulk::holdIn).distinct().toList();
        records.fetch(keys);
        keys.forEach(key -> records.proofOf(key).record(Hold.class).ifPresent(hold -> into.put(hold.id(), hold)));
    }

    private static List<ProofBundle.FeedPlace> returnedIn(List<JsonNode> operations, Map<Long, Account> accounts) {
        return operations.stream()
                .flatMap(operation -> OperationsOrder.numberIn(operation.path("from"))
                        .mapToObj(accounts::get)
                        .filter(Objects::nonNull)
                        .flatMap(account -> OperationsOrder.numberIn(operation.path("sequence"))
                                .mapToObj(sequence -> new ProofBundle.FeedPlace(account.member(), sequence))))
                .toList();
    }

    /** A mistake is left for the operation's reader, which says where it is. */
    private static Stream<RecordKey> holdIn(JsonNode operation) {
        try {
            return operation.path("hold").stringValueOpt().stream()
                    .<RecordKey>map(text -> new RecordKey.OfHold(HoldId.parse(text)))
                    .toList()
                    .stream();
        } catch (MalformedException _) {
            return Stream.empty();
        }
    }

    /** Each signature, the claim's too, may come with the longest path. */
    private static TransactionBody requireRoomToShare(TransactionBody body) {
        if (body.encode().length + (body.signers().size() + 1) * SHARED_SIGNATURE_BYTES > body.maxSignedBytes()) {
            throw Problem.TOO_LARGE.because("this transaction is too large for a bulk. Send it by itself");
        }
        return body;
    }

    /** Once a bulk has begun, a change on the ledger, such as a new key or a hold that is gone, stops only its own transaction. */
    private static void setAside(int place, Optional<Begun> begun, RuntimeException failure) {
        ProblemException mistake =
                ErrorMapper.mistake(failure).orElseThrow(() -> failure).at(BulkItems.nameOf(TRANSACTIONS, place));
        if (begun.isEmpty() || mistake.is(Problem.NOT_GRANTED)) {
            throw mistake;
        }
        begun.get().leave(place, String.valueOf(mistake.getMessage()));
    }
}
