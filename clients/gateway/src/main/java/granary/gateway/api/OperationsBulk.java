package granary.gateway.api;

import granary.client.keys.TimedSigning;
import granary.client.sign.SharedSigning;
import granary.client.trade.ProofBundle;
import granary.gateway.access.SpendingTotal;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.http.RequestFields;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A bulk of transactions of any operations. They share their reads and signatures, and each runs or is refused by itself. */
final class OperationsBulk implements PaymentRequest {
    static final String TRANSACTIONS = "transactions";

    private static final int SHARED_SIGNATURE_BYTES = Authorisation.encodedBytes(0, Authorisation.MAX_BODIES);

    private final SigningMeans means;
    private final ApiCall call;
    private final List<OperationsOrder> orders;
    private Set<Long> origins = Set.of();

    OperationsBulk(SigningMeans means, ApiCall call, JsonNode transactions) {
        this.means = means;
        this.call = call;
        orders = BulkItems.read(TRANSACTIONS, transactions, OperationsBulk::orderIn, OperationsOrder::labels);
    }

    @Override
    public int size() {
        return orders.size();
    }

    /** Only the ledger tells who signs an issue or a post, so these are the origins of what was signed last. */
    @Override
    public Set<Long> payers() {
        return origins;
    }

    @Override
    public Optional<TransactionId> chosenId(int place) {
        return orders.get(place).labels().id();
    }

    @Override
    public SortedMap<Integer, Transaction> sign(SortedMap<Integer, Stamp> stamps, Optional<Begun> begun) {
        ProofBundle records =
                recordsFor(stamps.keySet().stream().map(orders::get).toList());
        var spending = new SpendingTotal(call.grant());
        var bodies = new TreeMap<Integer, TransactionBody>();
        var signers = new HashMap<List<PublicKey>, List<Signer>>();
        stamps.forEach((place, stamp) -> {
            try {
                OperationsOrder.Allowed allowed = orders.get(place).check(means, call, records, stamp);
                spending.add(allowed.body(), records);
                bodies.put(place, requireRoomToShare(allowed.body().withClaim(allowed.claim())));
                signers.putIfAbsent(allowed.body().signers(), allowed.signers());
            } catch (RuntimeException failure) {
                setAside(place, begun, failure);
            }
        });
        origins = bodies.values().stream().map(TransactionBody::origin).collect(Collectors.toSet());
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
    private static OperationsOrder orderIn(JsonNode json) {
        OperationsOrder order = OperationsOrder.read(new RequestFields(json, OperationsOrder.FIELDS));
        if (order.json().valueStream().anyMatch(each -> AccountNumbers.isOpening(each) && each.has("member"))) {
            throw Problem.BAD_REQUEST.because("in a bulk, an opening names its 'account', and no 'member'");
        }
        return order;
    }

    /** Reads the holds and the accounts side by side. The few other records, such as assets, are read when they are needed. */
    private ProofBundle recordsFor(List<OperationsOrder> open) {
        ProofBundle records = ProofBundle.from(means.genesis(), means.services().client(), call::timeLeft);
        List<RecordKey> holds = open.stream()
                .flatMap(order -> order.json().valueStream())
                .flatMap(OperationsBulk::holdIn)
                .distinct()
                .toList();
        records.fetch(holds);
        Stream<Long> ofHolds = holds.stream()
                .flatMap(key -> records.proofOf(key).record(Hold.class).stream())
                .map(Hold::terms)
                .flatMap(terms -> Stream.of(terms.from(), terms.to(), terms.poster(), terms.releaser()));
        Stream<Long> named = open.stream()
                .flatMapToLong(OperationsOrder::numbersNamed)
                .filter(number -> number >= 0 && number < Origins.ACCOUNT_LIMIT)
                .boxed();
        Map<Long, Account> accounts =
                means.payers().read(Stream.concat(named, ofHolds).toList(), call);
        return means.services().forToken(records, call).withAccounts(accounts);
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
