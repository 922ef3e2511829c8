package granary.gateway.api;

import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Problem;
import granary.gateway.keys.RequestKeys;
import granary.protocol.keys.Claim;
import granary.protocol.keys.PaymentKey;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Keeps the account numbers that were chosen for one request from the member's other gateways. Each number has a payment
 * key, and belongs to the request that uses that key: as a guard of its transaction if there is room, and otherwise by a
 * note beforehand. Only the request's thread uses this class.
 */
final class NumberClaims {
    private static final int MAX_GUARDS = Claim.MAX_KEYS - 1;

    private final RequestKeys keys;
    private final ApiCall call;
    private final Set<PaymentKey> noted = new HashSet<>();

    NumberClaims(RequestKeys keys, ApiCall call) {
        this.keys = keys;
        this.call = call;
    }

    LongPredicate ofOthers() {
        KeyView view = keys.log().latest().orElseGet(() -> keys.log().view(call::timeLeft));
        return number -> {
            PaymentKey key = keys.names().accountNumber(number);
            return !noted.contains(key) && view.find(key).isPresent();
        };
    }

    /** Writes the notes that the numbers need, and returns their guards. Returns nothing if another request has won a number. */
    Optional<List<PaymentKey>> secure(Set<Long> numbers) {
        List<PaymentKey> open = numbers.stream()
                .sorted()
                .map(keys.names()::accountNumber)
                .filter(key -> !noted.contains(key))
                .toList();
        if (open.size() <= MAX_GUARDS) {
            return Optional.of(open);
        }
        call.admitNote();
        List<KeyedNote> notes =
                open.stream().skip(MAX_GUARDS).map(KeyedNote::cancelling).toList();
        for (KeyAnswer answer : keys.log().write(notes, call::timeLeft)) {
            if (!(answer instanceof KeyAnswer.Used used)) {
                throw Problem.UNANSWERED.because("the ledger did not set the accounts' numbers aside in time");
            } else if (used.own().isPresent()) {
                noted.addAll(used.use().keys());
            }
        }
        return Optional.of(open.subList(0, MAX_GUARDS))
                .filter(_ -> noted.containsAll(open.subList(MAX_GUARDS, open.size())));
    }
}
