package granary.gateway.api;

import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.upgrade.LogImport;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.IdempotencyKey;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.keys.OldRequests;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.Comparator;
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

    /** Returns the note of the key's old request, which may be one that expired. Throws if another request ran. */
    Optional<KeyUse> find(IdempotencyKey key, KeyView view) throws InterruptedException, TimeoutException {
        if (services.requestKeys().old().isEmpty()) {
            return Optional.empty();
        }
        OldRequests old = services.requestKeys().old().get();
        // A trace of other payers has the same fingerprint by chance.
        Optional<OldRequests.Trace> trace = old.traces(view, key.oldSpellings()).stream()
                .filter(some -> some.transactions().stream()
                        .anyMatch(ran -> request.mayHaveOrigin(ran.transaction().origin())))
                .max(Comparator.comparing(OldRequests.Trace::hasPaid));
        if (trace.isEmpty()) {
            return old.journalled(view, key.oldSpellings(), false);
        }
        List<Note.Earlier> ran = trace.get().transactions();
        ran.forEach(each -> call.grant().requireAccount(each.transaction().origin()));
        if (ran.size() != request.size() || !isRequested(ran)) {
            throw forgotten(ran.getFirst().transaction());
        }
        List<KeyedNote> notes = old.notes(trace.get().spelling(), fingerprint, ran);
        var _ = write(notes.subList(0, notes.size() - 1));
        return Optional.of(write(List.of(notes.getLast())).getFirst());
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

    private List<KeyUse> write(List<KeyedNote> notes) {
        return LogImport.requireUsed(services.requestKeys().log().write(notes, call::timeLeft));
    }
}
