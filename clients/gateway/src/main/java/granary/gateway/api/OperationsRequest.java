package granary.gateway.api;

import granary.client.keys.TimedSigning;
import granary.client.trade.ProofBundle;
import granary.gateway.http.ApiCall;
import granary.gateway.http.RequestFields;
import granary.gateway.keys.BulkOpening;
import granary.gateway.keys.KeyChain;
import granary.protocol.keys.Claim;
import granary.protocol.keys.PaymentKey;
import granary.protocol.register.Asset;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Operations that run together or not at all, as one transaction. */
final class OperationsRequest implements PaymentRequest {
    private final SigningMeans means;
    private final ApiCall call;
    private final OperationsOrder order;
    private final AccountNumbers.Reservation numbers;
    private final NumberClaims numberClaims;

    OperationsRequest(SigningMeans means, ApiCall call, RequestFields fields, AccountNumbers.Reservation numbers) {
        this.means = means;
        this.call = call;
        this.numbers = numbers;
        numberClaims = new NumberClaims(means.services().requestKeys(), call);
        order = OperationsOrder.read(fields, call.grant());
    }

    @Override
    public int size() {
        return 1;
    }

    @Override
    public BulkOpening opening() {
        throw new IllegalStateException("one transaction is no bulk");
    }

    @Override
    public Optional<TransactionId> chosenId(int place) {
        return order.labels().id();
    }

    @Override
    public SortedMap<Integer, Transaction> sign(SortedMap<Integer, Stamp> stamps, Optional<Begun> begun) {
        Stamp stamp = stamps.firstEntry().getValue();
        Optional<Transaction> signed;
        do {
            signed = trySigning(stamp);
        } while (signed.isEmpty());
        return new TreeMap<>(Map.of(0, signed.get()));
    }

    /** Returns nothing if another gateway has just taken one of the chosen numbers. */
    private Optional<Transaction> trySigning(Stamp stamp) {
        ProofBundle proofBundle = means.services().proofBundle(call);
        OperationsOrder.Allowed allowed = new OperationsOrder(
                        numbers.fillIn(order.json(), proofBundle, numberClaims.ofOthers()), order.labels())
                .check(means, new PaymentGate(means.services(), call), proofBundle, stamp);
        Optional<Claim> claim = mayTakeOtherNumbers(allowed.body().operations(), proofBundle)
                ? numberClaims.secure(numbers.chosen()).map(guards -> yieldingNumbers(allowed.claim(), guards))
                : Optional.of(allowed.claim());
        return claim.map(allowed.body()::withClaim)
                .map(body -> Transaction.signTogether(
                                means.genesis(), List.of(body), TimedSigning.within(allowed.signers(), call::timeLeft))
                        .getFirst());
    }

    @Override
    public boolean mayHaveOrigin(long origin) {
        return order.mayHaveOrigin(origin, means.services().epoch());
    }

    @Override
    public boolean isDoneBy(List<TransactionBody> bodies) {
        TransactionBody body = bodies.getFirst();
        JsonNode json = order.json();
        if (bodies.size() != 1
                || !order.labels().areThoseOf(body)
                || body.operations().size() != json.size()) {
            return false;
        }
        JsonNode filled = json.deepCopy();
        for (int step = 0; step < json.size(); step++) {
            if (body.operations().get(step) instanceof Operation.OpenAccount opening
                    && filled.get(step).path("member").asInt(-1)
                            == means.services().epoch().memberOf(opening.account())) {
                ((ObjectNode) filled.get(step))
                        .put("account", opening.account())
                        .remove("member");
            }
        }
        return new PaymentGate(means.services(), call)
                .read(filled, means.services().proofBundle(call))
                .equals(body.operations());
    }

    /**
     * Whether a refusal as {@code already-exists} can only mean that another gateway has taken a chosen number. An
     * operation that names that number must not be tried with another, or it would pay the other's account.
     */
    private boolean mayTakeOtherNumbers(List<Operation> operations, ProofBundle proofBundle) {
        Set<Long> chosen = numbers.chosen();
        return !chosen.isEmpty()
                && order.numbersNamed().noneMatch(chosen::contains)
                && operations.stream().noneMatch(operation -> switch (operation) {
                    case Operation.OpenAccount opening ->
                        !chosen.contains(opening.account())
                                && proofBundle
                                        .proofOf(opening.account())
                                        .account()
                                        .isPresent();
                    case Operation.DefineAsset definition ->
                        proofBundle
                                .proofOf(new RecordKey.OfAsset(definition.asset()))
                                .record(Asset.class)
                                .isPresent();
                    default -> false;
                });
    }

    /**
     * The numbers are guards of the claim, so the loser of a race is refused before it uses its id, which may be the
     * caller's. Only a request with no id can also be tried again after an opening that had no such guard.
     */
    private Claim yieldingNumbers(Claim claim, List<PaymentKey> guards) {
        var guarded = new Claim(
                        claim.member(),
                        claim.log(),
                        claim.memberKey(),
                        claim.sinceMillis(),
                        Stream.concat(claim.keys().stream(), guards.stream()).toList(),
                        claim.fingerprint(),
                        claim.detail())
                .withCharges(claim.charges());
        return order.labels().id().isEmpty() ? KeyChain.passingOnIfNumberIsTaken(guarded) : guarded;
    }
}
