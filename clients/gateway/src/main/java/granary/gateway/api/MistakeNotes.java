package granary.gateway.api;

import granary.client.keys.Attempt;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.PaymentKeys;
import granary.client.trade.TradeException;
import granary.gateway.http.ApiCall;
import granary.gateway.http.IdempotencyKey;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.http.Unpaid;
import granary.gateway.keys.KeyChain;
import granary.gateway.keys.RequestKeys;
import granary.gateway.keys.RequestState;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.TransactionBody;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Makes {@code corrected} true for one request. The note of a mistake defeats the attempts that are signed already. A try
 * that no gateway has read yet looks just like one that its caller sends after the answer, and no clock can tell them
 * apart. So the next try only reopens the request, and is told to come again. Only the request's thread uses this class.
 */
final class MistakeNotes {
    /** A caller whose request cannot even be read should hear that soon, with a proof or without. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final RequestKeys keys;
    private final ApiCall call;
    private final IdempotencyKey key;

    /** Whatever the log had through this height was saved before the request came. */
    private final long knownHeight;

    MistakeNotes(RequestKeys keys, ApiCall call, IdempotencyKey key) {
        this.keys = keys;
        this.call = call;
        this.key = key;
        knownHeight = keys.log().latest().map(KeyView::height).orElse(-1L);
    }

    /** Returns the answer to a request that is malformed, or names a payer that is not its token's. */
    ProblemException ofUnreadable(ProblemException mistake, Fingerprint request) {
        Optional<Unpaid> proof;
        try {
            proof = keys.log()
                    .latest()
                    .flatMap(_ ->
                            prove(request, PaymentKeys.within(Collections.min(List.of(PATIENCE, call.timeLeft())))));
        } catch (ProblemException | TradeException | SignerUnavailableException _) {
            return mistake;
        }
        if (proof.isEmpty() && !request.equals(KeyedNote.NO_CONTENT) && !mistake.is(Problem.NOT_GRANTED)) {
            keys.log()
                    .latest()
                    .flatMap(view -> keys.find(view, key))
                    .ifPresent(use -> KeyedPayment.requireSameRequest(use, request));
        }
        return proof.map(mistake::provenBy).orElse(mistake);
    }

    /** Writes the note of a mistake, unless the key has been used. Another's note may be old, so it proves nothing. */
    Optional<Unpaid> prove(Fingerprint request, Supplier<Duration> timeLeft) {
        KeyView view = keys.log().view(timeLeft);
        if (!(keys.stateIn(view, key) instanceof RequestState.Unused)) {
            return Optional.empty();
        }
        call.admitNote();
        var chain = new KeyChain(keys.names(), key.text());
        for (int index = chain.endIn(view).index(); ; index++) {
            var note = new KeyedNote(chain.link(index), request, KeyChain.MISTAKE);
            if (!(keys.log().write(List.of(note), timeLeft).getFirst()
                    instanceof KeyAnswer.Used(KeyUse use, var own))) {
                throw Problem.UNANSWERED.because("the ledger saved nothing under this key in time");
            } else if (!KeyChain.passesOn(use)) {
                return Optional.empty();
            } else if (own.isPresent()) {
                awaitInLog(timeLeft);
                return Optional.of(Unpaid.by(use));
            }
        }
    }

    /**
     * Returns the note that must take the payment's place under this link, if any. Throws if the request may be a try
     * that its caller gave up before it heard of a mistake.
     */
    Optional<TransactionBody> reopening(Attempt attempt, KeyChain chain, int link, Fingerprint request) {
        List<KeyUse> notes = IntStream.range(0, link)
                .mapToObj(index -> attempt.view().find(chain.link(index)))
                .flatMap(Optional::stream)
                .filter(KeyUse::note)
                .toList();
        if (notes.isEmpty()) {
            return Optional.empty();
        }
        Fingerprint reopened = keys.names().reopening(request);
        // A body that could not be read may have been a spoilt copy of any request.
        Optional<KeyUse> last = notes.reversed().stream()
                .filter(note -> List.of(request, KeyedNote.NO_CONTENT, reopened).contains(note.fingerprint()))
                .findFirst();
        if (call.isAbandoned()
                || last.filter(note -> note.height() > knownHeight).isPresent()) {
            throw sendAgain();
        }
        return last.filter(note -> !note.fingerprint().equals(reopened))
                .map(_ -> attempt.note(0, reopened, List.of(), KeyChain.MISTAKE));
    }

    ProblemException sendAgain() {
        awaitInLog(call::timeLeft);
        return Problem.UNANSWERED.because(
                "an earlier try with this key was called a mistake. Send this one again, if it is to be paid");
    }

    /** The caller's next try then finds that this gateway knew the note before it came. */
    private void awaitInLog(Supplier<Duration> timeLeft) {
        var _ = keys.log().view(timeLeft);
    }
}
