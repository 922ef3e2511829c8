package granary.backoffice.files;

import granary.backoffice.files.FileStanding.Open;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.backoffice.iso20022.PaymentStatus;
import granary.client.keys.KeyAnswer;
import granary.client.trade.TradeException;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One request's work on the payments of an open file that nothing has decided yet. All that need no route's owner come
 * first, and then each owner's, so that an owner who is away or slow holds up only its own.
 */
final class UndecidedPayments {
    private final PaymentInitiation file;
    private final Open open;
    private final Set<CreditTransfer> counted;
    private final List<Optional<KeyUse>> uses;
    private final List<PaymentStatus> pending;
    private final SortedMap<URI, SortedSet<Integer>> byOwner = new TreeMap<>();

    /** @param uses by position, to be filled in with what decides each payment */
    UndecidedPayments(PaymentInitiation file, Open open, Set<CreditTransfer> counted, List<Optional<KeyUse>> uses) {
        this.file = file;
        this.open = open;
        this.counted = counted;
        this.uses = uses;
        pending = new ArrayList<>(Collections.nCopies(uses.size(), new PaymentStatus.Pending()));
    }

    /** Returns the status of each position if nothing has decided it, which may say why. */
    List<PaymentStatus> pending() {
        return pending;
    }

    /** Throws the first owner's failure, but only once the others have had their turns. */
    void decide(FilePayer payer, List<Integer> positions) {
        decideInParts(payer, positions, Optional.empty());
        var failures = new ArrayList<RuntimeException>();
        List<Map.Entry<URI, SortedSet<Integer>>> owners = List.copyOf(byOwner.entrySet());
        for (int turn = 0; turn < owners.size() && payer.timeLeft().get().isPositive(); turn++) {
            try {
                decideInParts(
                        payer.within(payer.timeLeft().get().dividedBy(owners.size() - turn)),
                        List.copyOf(owners.get(turn).getValue()),
                        Optional.of(owners.get(turn).getKey()));
            } catch (SignerUnavailableException | TradeException failure) {
                failures.add(failure);
            }
        }
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }

    private void decideInParts(FilePayer payer, List<Integer> positions, Optional<URI> owner) {
        for (int first = 0;
                first < positions.size()
                        && (first == 0 || payer.timeLeft().get().isPositive());
                first += FilePayer.AT_ONCE) {
            try {
                decidePart(
                        payer, positions.subList(first, Math.min(first + FilePayer.AT_ONCE, positions.size())), owner);
            } catch (TradeException e) {
                if (first == 0 || e.reason() != TradeException.Reason.UNANSWERED) {
                    throw e;
                }
                return;
            }
        }
    }

    private void decidePart(FilePayer payer, List<Integer> positions, Optional<URI> owner) {
        List<PaymentKey> keys = positions.stream()
                .map(position ->
                        payer.log().names().item(open.key(), open.positions().get(position)))
                .toList();
        List<KeyAnswer> answers = payer.log().keys().use(keys, payer.timeLeft(), attempt -> {
            List<CreditTransfer> payments = attempt.open().stream()
                    .map(index -> file.transfers().get(positions.get(index)))
                    .toList();
            var plan = PaymentPlan.toSign(payer, attempt.view(), payments, open.forgotten());
            attempt.open().forEach(index -> pending.set(positions.get(index), new PaymentStatus.Pending()));
            plan.spend(counted);
            payer.mandate().requireInForce();
            return plan.sign(
                    attempt,
                    owner,
                    (index, left) -> {
                        int position = positions.get(index);
                        pending.set(
                                position,
                                FilePayer.foreseen(left, file.transfers().get(position)));
                    },
                    (index, other) ->
                            byOwner.computeIfAbsent(other, _ -> new TreeSet<>()).add(positions.get(index)));
        });
        for (int index = 0; index < answers.size(); index++) {
            if (answers.get(index) instanceof KeyAnswer.Used(KeyUse use, Optional<KeyAnswer.Own> own)) {
                uses.set(positions.get(index), Optional.of(use));
                own.filter(_ -> !use.note()).ifPresent(sent -> payer.mandate().answered(sent.answer()));
            }
        }
    }
}
