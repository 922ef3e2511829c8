package granary.gateway.keys;

import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.keys.PaymentKeys;
import granary.client.keys.PaymentSecret;
import granary.client.paidbefore.OldRequests;
import granary.gateway.http.IdempotencyKey;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Looks up and cancels idempotency keys, for the gateway and for the commands. It never pays, and is thread-safe. */
public final class RequestKeys {
    private final PaymentKeys log;
    private final RequestNames names;
    private final Optional<OldRequests> old;

    /** Is asked before a cancellation does anything, and throws to prevent it. */
    public interface Canceller {
        void requireMayCancel(BulkOpening bulk);

        void signed(List<Transaction> notes);
    }

    public RequestKeys(PaymentKeys log, PaymentSecret secret) {
        this.log = log;
        names = new RequestNames(secret);
        old = OldRequests.of(log.claimant());
    }

    public PaymentKeys log() {
        return log;
    }

    public RequestNames names() {
        return names;
    }

    /** Returns nothing on a ledger that has always had payment keys. */
    public Optional<OldRequests> old() {
        return old;
    }

    /** Returns the use that binds the key to a request or cancels it. */
    public Optional<KeyUse> find(KeyView view, IdempotencyKey key) {
        return key.parsed()
                .flatMap(name -> new KeyChain(names, name).endIn(view).use())
                .or(() -> old.flatMap(requests -> requests.journalled(view, key.oldSpellings())));
    }

    /**
     * Returns what release 0.2 ran under the key besides its known request. Each of its gateways had keys of its own, so
     * there may be several requests, and several tries of one.
     */
    public List<OldRequests.Trace> otherTraces(KeyView view, IdempotencyKey key, Optional<KeyUse> known) {
        List<OldRequests.Trace> traces =
                old.map(requests -> requests.traces(view, key.oldSpellings())).orElse(List.of());
        if (traces.isEmpty() || known.isEmpty()) {
            return traces;
        }
        Set<TransactionKey> own = stateOf(known.get(), view).outcomes().stream()
                .flatMap(outcome -> outcome.key().stream())
                .collect(Collectors.toSet());
        return traces.stream().filter(trace -> !own.contains(trace.first())).toList();
    }

    /** Unless the answer is final, it reflects what any of the member's gateways had reported when this call began. */
    public RequestState status(IdempotencyKey key, Supplier<Duration> timeLeft) {
        RequestState known = stateIn(log.view(timeLeft), key);
        boolean isFinal = !known.outcomes().isEmpty()
                && known.outcomes().stream().noneMatch(KeyOutcome.Unknown.class::isInstance);
        return isFinal ? known : stateIn(log.viewNow(timeLeft), key);
    }

    /** Uses up the key if it is unused, or else whatever is left of its bulk. Returns what the key has then. */
    public RequestState cancel(IdempotencyKey key, Supplier<Duration> timeLeft, Canceller canceller) {
        KeyView view = log.view(timeLeft);
        Optional<KeyUse> found = find(view, key);
        if (stateIn(view, key) instanceof RequestState.Traced traced) {
            return traced;
        }
        KeyUse use = found.orElseGet(() -> cancelChain(new KeyChain(names, key.text()), view, timeLeft, canceller));
        Optional<BulkOpening> bulk = BulkOpening.in(use).filter(opening -> !opening.old());
        if (bulk.isEmpty()) {
            return stateOf(use, view);
        }
        List<KeyAnswer> answers = cancelEach(itemsOf(use, bulk.get()), timeLeft, notes -> {
            canceller.requireMayCancel(bulk.get());
            canceller.signed(notes);
        });
        return new RequestState.Bulk(
                bulk.get(),
                KeyAnswer.requireUsed(answers).stream().map(KeyOutcome::of).toList());
    }

    public List<PaymentKey> itemsOf(KeyUse opening, BulkOpening bulk) {
        return names.items(opening.keys().getFirst(), opening.fingerprint(), bulk.count());
    }

    public RequestState stateOf(KeyUse use, KeyView view) {
        return BulkOpening.in(use)
                .<RequestState>map(bulk -> new RequestState.Bulk(
                        bulk,
                        itemsOf(use, bulk).stream()
                                .map(item -> view.find(item)
                                        .map(KeyOutcome::of)
                                        .orElseGet(() -> new KeyOutcome.Unknown(Optional.empty())))
                                .toList()))
                .orElseGet(() -> new RequestState.Single(KeyOutcome.of(use)));
    }

    /** A key is not reported as unpaid while a trace says that it may have paid. */
    public RequestState stateIn(KeyView view, IdempotencyKey key) {
        Optional<KeyUse> found = find(view, key);
        Optional<RequestState> known = found.map(use -> stateOf(use, view));
        return known.filter(RequestState::hasPaid)
                .or(() -> otherTraces(view, key, found).stream()
                        .filter(trace -> trace.hasPaid() || known.isEmpty())
                        .findFirst()
                        .map(trace -> new RequestState.Traced(Optional.of(trace.first()))))
                .or(() -> known)
                .orElseGet(() -> old.isPresent() && old.get().namesAnOldId(view, key.oldSpellings())
                        ? new RequestState.Traced(Optional.empty())
                        : new RequestState.Unused(view.height()));
    }

    private KeyUse cancelChain(KeyChain chain, KeyView view, Supplier<Duration> timeLeft, Canceller canceller) {
        for (int index = chain.endIn(view).index(); ; index++) {
            KeyUse use = KeyAnswer.requireUsed(cancelEach(List.of(chain.link(index)), timeLeft, canceller::signed))
                    .getFirst();
            if (!KeyChain.passesOn(use)) {
                return use;
            }
        }
    }

    private List<KeyAnswer> cancelEach(
            List<PaymentKey> keys, Supplier<Duration> timeLeft, Consumer<List<Transaction>> beforeSending) {
        return log.use(keys, timeLeft, attempt -> {
            List<Transaction> notes = attempt.signNotes(attempt.open().stream()
                    .map(index -> attempt.note(index, KeyedNote.NO_CONTENT, List.of(), new Note.Cancelled()))
                    .toList());
            beforeSending.accept(notes);
            return notes;
        });
    }
}
