package granary.gateway.api;

import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.paidbefore.OldRequests;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.keys.BulkOpening;
import granary.gateway.keys.KeyOutcome;
import granary.gateway.keys.RequestKeys;
import granary.gateway.keys.RequestState;
import granary.protocol.keys.Fingerprint;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/**
 * Answers a request that release 0.2 ran, but that no imported journal had. Only a short fingerprint in its ids names
 * its key. So its transactions are fetched and compared with the request, and if they agree they are recorded as its own.
 */
record TracedRequests(GatewayServices services, ApiCall call, PaymentRequest request, Fingerprint fingerprint) {
    static ProblemException forgotten(TransactionKey transaction) {
        return Problem.KEY_FORGOTTEN.because(
                ("transaction %s of account %d ran under this key in release 0.2, and no journal had its request. Send"
                                + " that very request to get its outcome, or find it in the feed")
                        .formatted(transaction.id(), transaction.origin()));
    }

    /**
     * Returns the outcome of this request, if one of the traces is of it. Throws if one may be, as when it is of only a
     * part of a bulk.
     */
    Optional<RequestState> among(List<OldRequests.Trace> traces) throws InterruptedException, TimeoutException {
        // A trace of other payers has the same fingerprint by chance, or was another gateway's caller's.
        List<OldRequests.Trace> likely = traces.stream()
                .filter(some -> some.transactions().stream()
                        .anyMatch(ran -> request.mayHaveOrigin(ran.transaction().origin())))
                .toList();
        for (OldRequests.Trace trace : likely) {
            if (trace.transactions().size() == request.size() && isRequested(trace.transactions())) {
                return Optional.of(record(trace));
            }
        }
        if (likely.isEmpty()) {
            return Optional.empty();
        }
        call.grant().requireAccount(likely.getFirst().first().origin());
        throw forgotten(likely.getFirst().first());
    }

    /** Another request may have the key's note already, and this one is then compared anew at each retry. */
    private RequestState record(OldRequests.Trace trace) {
        List<Note.Earlier> ran = trace.transactions();
        ran.forEach(each -> call.grant().requireAccount(each.transaction().origin()));
        RequestKeys keys = services.requestKeys();
        List<KeyedNote> notes = keys.names().notesOfOld(keys.old().orElseThrow(), trace.spelling(), fingerprint, ran);
        write(notes.subList(0, notes.size() - 1));
        write(List.of(notes.getLast()));
        List<KeyOutcome> outcomes = ran.stream().map(KeyOutcome::of).toList();
        return ran.size() == 1
                ? new RequestState.Single(outcomes.getFirst())
                : new RequestState.Bulk(BulkOpening.ofOld(ran.size()), outcomes);
    }

    private boolean isRequested(List<Note.Earlier> ran) throws InterruptedException, TimeoutException {
        Map<TransactionKey, Transaction> fetched = services.receipts()
                .transactions(
                        ran.stream().collect(Collectors.toMap(Note.Earlier::transaction, Note.Earlier::height)),
                        call::timeLeft);
        try {
            return request.isDoneBy(ran.stream()
                    .map(each -> Objects.requireNonNull(fetched.get(each.transaction()))
                            .body())
                    .toList());
        } catch (RuntimeException failure) {
            var _ = ErrorMapper.mistake(failure).orElseThrow(() -> failure);
            return false;
        }
    }

    private void write(List<KeyedNote> notes) {
        call.beginSending();
        var _ = KeyAnswer.requireUsed(services.requestKeys().log().write(notes, call::timeLeft));
    }
}
