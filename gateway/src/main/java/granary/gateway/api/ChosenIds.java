package granary.gateway.api;

import granary.gateway.http.Problem;
import granary.protocol.transaction.TransactionId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Binds an idempotency key to the ids that its caller has chosen. Such an id has no room for a fingerprint of the key, so
 * the ledger cannot remind a restored journal of it. The key therefore names the latest of the ids. By the time that the
 * journal signs again, that id has expired, and so has all that may be signed under its key.
 */
final class ChosenIds {
    private static final Pattern BOUND = Pattern.compile("id:([0-9a-fA-F-]{36}).*");

    private ChosenIds() {}

    /** The list has the labels of each transaction of the request. */
    static void requireNamedBy(String key, List<TransactionLabels> labels) {
        List<TransactionId> chosen =
                labels.stream().flatMap(each -> each.id().stream()).toList();
        Matcher bound = BOUND.matcher(key);
        Optional<TransactionId> latest = chosen.stream().max(Comparator.comparingLong(TransactionId::timeMillis));
        if (latest.isEmpty()) {
            if (bound.matches()) {
                throw Problem.BAD_IDEMPOTENCY_KEY.because("a key that names an id is only for a request with that id");
            }
        } else if (chosen.size() < labels.size()) {
            throw Problem.BAD_REQUEST.because("give an id to every transfer of a bulk, or to none");
        } else if (!bound.matches()
                || chosen.stream()
                        .filter(id -> id.timeMillis() == latest.get().timeMillis())
                        .noneMatch(id -> id.toString().equalsIgnoreCase(bound.group(1)))) {
            throw Problem.BAD_IDEMPOTENCY_KEY.because(
                    "the key of a request with ids of its own must begin with the latest of them, as 'id:%s'"
                            .formatted(latest.get()));
        }
    }
}
