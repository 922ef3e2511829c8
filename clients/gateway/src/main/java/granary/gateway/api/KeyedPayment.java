package granary.gateway.api;

import granary.client.keys.Attempt;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.paidbefore.OldRequests;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.IdempotencyKey;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.http.RetryAdvice;
import granary.gateway.keys.BulkOpening;
import granary.gateway.keys.BulkRoutes;
import granary.gateway.keys.KeyChain;
import granary.gateway.keys.KeyOutcome;
import granary.gateway.keys.RequestKeys;
import granary.gateway.keys.RequestState;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/**
 * Takes one request to its key's one outcome, by the rules of {@link granary.gateway.keys}. It says nothing final that a
 * used key does not prove, so a mistake says nothing of the key's other tries. Only the request's thread uses it.
 */
final class KeyedPayment {
    private final GatewayServices services;
    private final RequestKeys keys;
    private final ApiCall call;
    private final PaymentRequest request;
    private final Fingerprint fingerprint;
    private final boolean bulk;
    private final AttemptSigner signer;

    /** A bulk's transfers or its first lot, by their places, as they were signed along with its opening, until they are sent. */
    private Map<Integer, Transaction> unsent = Map.of();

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
        signer = new AttemptSigner(services.genesis().timing(), call, request, fingerprint, notAfterMillis);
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
                .orElseGet(() -> claimUnlessMistaken(key, view));
        if (!(answer instanceof KeyAnswer.Used(KeyUse use, var own))) {
            return unknown((KeyAnswer.Unknown) answer);
        }
        Optional<BulkOpening> opening = BulkOpening.in(use);
        requireSameRequest(use, fingerprint);
        if (opening.isEmpty()) {
            return new RequestState.Single(KeyOutcome.of(answer));
        } else if (opening.get().old()) {
            return keys.stateOf(use, keys.log().view(call::timeLeft));
        }
        if (own.isEmpty()) {
            // Another gateway's opening may have won, with routes that these transfers do not take.
            unsent = Map.of();
        }
        return new RequestState.Bulk(opening.get(), payItems(use, opening.get()));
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

    /** What makes the request a mistake here may not have kept another try from using its key. */
    private KeyAnswer claimUnlessMistaken(IdempotencyKey key, KeyView view) {
        var chain = new KeyChain(keys.names(), key.text());
        try {
            return claim(chain, view);
        } catch (RuntimeException failure) {
            ProblemException mistake = ErrorMapper.mistake(failure).orElseThrow(() -> failure);
            // The problem keeps its code even if a sibling could sign, or its caller would repeat a mistake for ever.
            KeyUse use = keys.find(keys.log().viewNow(call::timeLeft), key)
                    .orElseThrow(() -> mistake.advising(RetryAdvice.LOOK_UP));
            return new KeyAnswer.Used(use, Optional.empty());
        }
    }

    /** Returns the first use that does not pass on, unless the time runs out. */
    private KeyAnswer claim(KeyChain chain, KeyView view) {
        for (int index = chain.endIn(view).index(); ; index++) {
            PaymentKey link = chain.link(index);
            unsent = Map.of();
            KeyAnswer answer = keys.log()
                    .use(List.of(link), call::timeLeft, attempt -> attempt(attempt, link))
                    .getFirst();
            if (!(answer instanceof KeyAnswer.Used(KeyUse use, var _)) || !KeyChain.passesOn(use)) {
                return answer;
            }
        }
    }

    private List<Transaction> attempt(Attempt attempt, PaymentKey key) {
        unsent = Map.of();
        if (!bulk) {
            return signer.logged(signer.single(attempt, key));
        } else if (signer.hasLapsed(attempt)) {
            return signer.logged(signer.note(attempt, List.of(), new Note.Lapsed()));
        }
        Map<Integer, Transaction> signed = signer.whole(attempt, keys.names().items(key, fingerprint, request.size()));
        var _ = signer.logged(List.copyOf(signed.values()));
        unsent = signed;
        return signer.note(
                attempt,
                new BulkRoutes(keys.names(), key).guardsFor(request.routesTaken()),
                request.opening().note());
    }

    private List<KeyOutcome> payItems(KeyUse use, BulkOpening opening) {
        List<PaymentKey> items = keys.itemsOf(use, opening);
        var routes = new BulkRoutes(keys.names(), use.keys().getFirst());
        List<KeyAnswer> answers = keys.log().use(items, call::timeLeft, attempt -> {
            Map<Integer, Transaction> ready = unsent;
            unsent = Map.of();
            if (attempt.open().stream().noneMatch(ready::containsKey) || signer.hasLapsed(attempt)) {
                return signer.logged(signer.rest(attempt, items, routes));
            }
            // A route's owner has counted these against its limit, so they are not signed again.
            attempt.open().stream().filter(place -> !ready.containsKey(place)).forEach(attempt::defer);
            return attempt.open().stream()
                    .filter(ready::containsKey)
                    .map(ready::get)
                    .toList();
        });
        signer.lacks().forEach((place, lack) -> {
            if (answers.get(place) instanceof KeyAnswer.Unknown) {
                throw Problem.SIGNER_UNAVAILABLE.because(
                        ("the bulk has begun, but this gateway cannot sign all of it. GET /v1/keys/{key} shows what is left, and DELETE"
                                        + " cancels that. %s")
                                .formatted(lack));
            }
        });
        return answers.stream().map(KeyOutcome::of).toList();
    }

    private RequestState unknown(KeyAnswer.Unknown answer) {
        if (!unsent.isEmpty()) {
            return new RequestState.Bulk(
                    request.opening(),
                    IntStream.range(0, request.size())
                            .<KeyOutcome>mapToObj(
                                    place -> new KeyOutcome.Unknown(Optional.ofNullable(unsent.get(place))))
                            .toList());
        } else if (answer.attempt().filter(sent -> !sent.body().isNote()).isPresent()) {
            return new RequestState.Single(KeyOutcome.of(answer));
        }
        throw Problem.UNANSWERED.because("the ledger saved nothing under this key in time");
    }
}
