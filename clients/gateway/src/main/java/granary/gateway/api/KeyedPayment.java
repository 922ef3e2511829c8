package granary.gateway.api;

import granary.client.keys.Attempt;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.IdempotencyKey;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.keys.BulkOpening;
import granary.gateway.keys.KeyChain;
import granary.gateway.keys.KeyOutcome;
import granary.gateway.keys.OldRequests;
import granary.gateway.keys.RequestKeys;
import granary.gateway.keys.RequestState;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one request to its key's one outcome, by the rules of {@link granary.gateway.keys}. It says nothing final that a
 * used key does not prove. Even a mistake is first written as a note, which defeats any attempt that another gateway has
 * in flight. Only the request's thread uses it.
 */
final class KeyedPayment {
    private final GatewayServices services;
    private final RequestKeys keys;
    private final ApiCall call;
    private final PaymentRequest request;
    private final Fingerprint fingerprint;
    private final boolean bulk;
    private final AttemptSigner signer;
    private final long beganMillis;

    /** Whether a copy of this request was called a mistake after this one began. Its caller may have given it up. */
    private boolean overtaken;

    /** What the last attempt found wrong with the request. */
    private @Nullable ProblemException mistake;

    /** A bulk's transfers, as they were signed along with its opening, until they are sent. */
    private List<Transaction> unsent = List.of();

    KeyedPayment(
            GatewayServices services,
            ApiCall call,
            PaymentRequest request,
            Fingerprint fingerprint,
            boolean bulk,
            Optional<Long> notAfterMillis) {
        this.services = services;
        this.call = call;
        this.request = request;
        this.fingerprint = fingerprint;
        this.bulk = bulk;
        keys = services.requestKeys();
        beganMillis = System.currentTimeMillis() - call.elapsed().toMillis();
        signer = new AttemptSigner(call, request, fingerprint, notAfterMillis);
    }

    /** Throws unless the use is a cancellation, or is of a request with this fingerprint. */
    static void requireSameRequest(KeyUse use, Fingerprint fingerprint) {
        if (!use.fingerprint().equals(fingerprint) && !use.fingerprint().equals(KeyedNote.NO_CONTENT)) {
            throw Problem.KEY_REUSED.because(
                    "this key was first used for another request, which may have paid. GET /v1/keys/{key} tells");
        }
    }

    RequestState pay(IdempotencyKey key, KeyView view) throws InterruptedException, TimeoutException {
        Optional<KeyUse> found = keys.find(view, key);
        Optional<RequestState> traced = traced(key, view, found);
        if (traced.isPresent()) {
            return traced.get();
        }
        KeyAnswer answer = found.<KeyAnswer>map(use -> new KeyAnswer.Used(use, Optional.empty()))
                .orElseGet(() -> claim(new KeyChain(keys.names(), key.text()), view));
        if (!(answer instanceof KeyAnswer.Used(KeyUse use, var _))) {
            return unknown((KeyAnswer.Unknown) answer);
        }
        Optional<BulkOpening> opening = BulkOpening.in(use);
        requireSameRequest(use, fingerprint);
        if (opening.isEmpty()) {
            return new RequestState.Single(KeyOutcome.of(answer));
        } else if (opening.get().old()) {
            return keys.stateOf(use, keys.log().view(call::timeLeft));
        }
        return new RequestState.Bulk(opening.get(), payItems(keys.itemsOf(use, opening.get())));
    }

    /** If the use is of this very request, only a trace that has paid in its place says more. */
    private Optional<RequestState> traced(IdempotencyKey key, KeyView view, Optional<KeyUse> found)
            throws InterruptedException, TimeoutException {
        List<OldRequests.Trace> others = keys.otherTraces(view, key, found);
        Optional<KeyUse> own = found.filter(use -> use.fingerprint().equals(fingerprint));
        if (!others.isEmpty() && own.isPresent()) {
            boolean hasPaid = keys.stateOf(own.get(), view).hasPaid();
            others =
                    others.stream().filter(trace -> trace.hasPaid() && !hasPaid).toList();
        }
        return new TracedRequests(services, call, request, fingerprint).among(others);
    }

    /** Returns the first use that does not pass on, unless the time runs out. */
    private KeyAnswer claim(KeyChain chain, KeyView view) {
        int first = chain.endIn(view).index();
        overtaken = IntStream.iterate(first - 1, index -> index >= 0, index -> index - 1)
                .mapToObj(index -> view.find(chain.link(index)))
                .flatMap(Optional::stream)
                .takeWhile(use -> use.timeMillis() >= beganMillis)
                .anyMatch(this::overtakes);
        for (int index = first; ; index++) {
            PaymentKey key = chain.link(index);
            mistake = null;
            unsent = List.of();
            KeyAnswer answer = keys.log()
                    .use(List.of(key), call::timeLeft, attempt -> attempt(attempt, key))
                    .getFirst();
            if (!(answer instanceof KeyAnswer.Used(KeyUse use, var own))) {
                return answer;
            }
            call.endSending();
            if (!KeyChain.passesOn(use)) {
                return answer;
            }
            if (mistake != null && (own.isPresent() || overtakes(use))) {
                throw mistake;
            }
            overtaken |= overtakes(use);
        }
    }

    private boolean overtakes(KeyUse passed) {
        return passed.note() && passed.fingerprint().equals(fingerprint) && passed.timeMillis() >= beganMillis;
    }

    private List<Transaction> attempt(Attempt attempt, PaymentKey key) {
        mistake = null;
        unsent = List.of();
        List<Transaction> signed;
        try {
            if (bulk && !signer.hasLapsed(attempt)) {
                unsent = signer.whole(attempt, keys.names().items(key, fingerprint, request.size()));
                signed = signer.note(
                        attempt,
                        BulkOpening.of(request.size(), request.payers()).note());
            } else {
                signed = bulk ? signer.note(attempt, new Note.Lapsed()) : signer.single(attempt, key);
            }
        } catch (RuntimeException failure) {
            mistake = ErrorMapper.mistake(failure).orElseThrow(() -> failure);
            signed = signer.note(attempt, KeyChain.MISTAKE);
        }
        if (overtaken && mistake == null) {
            throw Problem.UNANSWERED.because(
                    "a copy of this request has just been found to be a mistake. Send it again if it is not");
        }
        signer.logged(unsent.isEmpty() ? signed : unsent);
        return signed;
    }

    private List<KeyOutcome> payItems(List<PaymentKey> items) {
        return keys
                .log()
                .use(items, call::timeLeft, attempt -> {
                    List<Transaction> ready = unsent;
                    unsent = List.of();
                    if (ready.isEmpty() || signer.hasLapsed(attempt)) {
                        return signer.logged(signer.rest(attempt, items));
                    }
                    call.beginSending();
                    return attempt.open().stream().map(ready::get).toList();
                })
                .stream()
                .map(KeyOutcome::of)
                .toList();
    }

    private RequestState unknown(KeyAnswer.Unknown answer) {
        if (!unsent.isEmpty()) {
            return new RequestState.Bulk(
                    BulkOpening.of(request.size(), request.payers()),
                    unsent.stream()
                            .<KeyOutcome>map(transfer -> new KeyOutcome.Unknown(Optional.of(transfer)))
                            .toList());
        } else if (answer.attempt().filter(sent -> !sent.body().isNote()).isPresent()) {
            return new RequestState.Single(KeyOutcome.of(answer));
        }
        throw Problem.UNANSWERED.because("the ledger saved nothing under this key in time");
    }
}
