package granary.backoffice.runs;

import granary.client.keys.KeyView;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The marks by which a run shows which payers and payees it pays. Amounts and references are left out, since those are
 * what a correction or a spreadsheet changes. A pair costs at most two keys, however many runs pay it.
 *
 * @param oldRun the key under which an import may have marked pairs for the same run
 */
public record PairMarks(RunLog log, RunKeys names, PaymentKey run, PaymentKey oldRun) {
    /** Takes the pairs that are free, and leaves no trace on the others. */
    void takeFree(List<Payment> payments) {
        var _ = log.mark(payments.stream().map(names::pair), owner());
    }

    /** Takes the pairs that are free, and marks the others as shared. */
    public void takeOrShare(List<Payment> payments) {
        List<PaymentKey> doubtful = log.mark(payments.stream().map(names::pair), owner());
        if (!doubtful.isEmpty()) {
            KeyView view = log.view();
            var _ = log.mark(
                    doubtful.stream().filter(pair -> isOthers(pair, view)).map(names::shared), owner());
        }
    }

    /** Returns a payment whose pair another run has marked. */
    Optional<Payment> contested(List<Payment> payments, KeyView view) {
        return oneForEachPair(payments).parallelStream()
                .filter(payment -> {
                    PaymentKey pair = names.pair(payment);
                    return isOthers(pair, view) || view.find(names.shared(pair)).isPresent();
                })
                .findFirst();
    }

    Fingerprint owner() {
        return markOf(run);
    }

    private static List<Payment> oneForEachPair(List<Payment> payments) {
        Map<Long, Set<Long>> payees = new HashMap<>();
        return payments.stream()
                .filter(payment -> payees.computeIfAbsent(payment.from(), _ -> new HashSet<>())
                        .add(payment.to()))
                .toList();
    }

    private boolean isOthers(PaymentKey pair, KeyView view) {
        return view.find(pair)
                .map(KeyUse::fingerprint)
                .filter(mark -> !mark.equals(owner()) && !mark.equals(markOf(oldRun)))
                .isPresent();
    }

    private static Fingerprint markOf(PaymentKey run) {
        return new Fingerprint(run.high(), run.low());
    }
}
