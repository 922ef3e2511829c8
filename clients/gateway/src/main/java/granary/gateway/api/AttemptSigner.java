package granary.gateway.api;

import granary.client.answer.Answer;
import granary.client.keys.Attempt;
import granary.client.keys.Note;
import granary.gateway.http.ApiCall;
import granary.gateway.keys.KeyOutcome;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Signs what one request sends in each attempt: for each unused key its transaction, or the note that it has none. */
final class AttemptSigner {
    private final ApiCall call;
    private final PaymentRequest request;
    private final Fingerprint fingerprint;
    private final Optional<Long> notAfterMillis;
    private final Map<Integer, Transaction> lastSigned = new HashMap<>();

    AttemptSigner(ApiCall call, PaymentRequest request, Fingerprint fingerprint, Optional<Long> notAfterMillis) {
        this.call = call;
        this.request = request;
        this.fingerprint = fingerprint;
        this.notAfterMillis = notAfterMillis;
    }

    boolean hasLapsed(Attempt attempt) {
        return notAfterMillis.filter(attempt::hasLapsed).isPresent();
    }

    /** Signs for a request with one transaction, and throws its mistake. */
    List<Transaction> single(Attempt attempt, PaymentKey key) {
        return sign(attempt, List.of(key), false);
    }

    /** Signs for what is left of a bulk that has begun. A transfer that can no longer be signed is withheld for good. */
    List<Transaction> rest(Attempt attempt, List<PaymentKey> items) {
        return sign(attempt, items, true);
    }

    /**
     * Signs a whole bulk in the attempt that is to open it, and throws its first mistake. Its items are unused in that
     * attempt's view, since none is sent before the opening has been saved.
     */
    List<Transaction> whole(Attempt opening, List<PaymentKey> items) {
        var stamps = new TreeMap<Integer, PaymentRequest.Stamp>();
        items.forEach(item -> stamps.put(stamps.size(), stamp(opening, item)));
        SortedMap<Integer, Transaction> signed = request.sign(stamps, Optional.empty());
        lastSigned.putAll(signed);
        return List.copyOf(signed.values());
    }

    List<Transaction> note(Attempt attempt, Note note) {
        return attempt.signNotes(List.of(attempt.note(0, fingerprint, List.of(), note)));
    }

    /** Must be called before these leave the gateway. */
    List<Transaction> logged(List<Transaction> signed) {
        call.logSignatures(signed.stream().map(Transaction::key).toList());
        call.beginSending();
        return signed;
    }

    private List<Transaction> sign(Attempt attempt, List<PaymentKey> keys, boolean mayWithhold) {
        var notes = new ArrayList<TransactionBody>();
        BiConsumer<Integer, Note> noting =
                (place, note) -> notes.add(attempt.note(place, fingerprint, List.of(), note));
        var stamps = new TreeMap<Integer, PaymentRequest.Stamp>();
        for (int place : attempt.open()) {
            endOfChosenId(attempt, place)
                    .or(() -> Optional.of(new Note.Lapsed()).filter(_ -> hasLapsed(attempt)))
                    .ifPresentOrElse(
                            note -> noting.accept(place, note),
                            () -> stamps.put(place, stamp(attempt, keys.get(place))));
        }
        var signed = new ArrayList<Transaction>();
        if (!stamps.isEmpty()) {
            BiConsumer<Integer, KeyOutcome.Reason> withhold = (place, reason) -> noting.accept(place, reason.note());
            SortedMap<Integer, Transaction> payments =
                    request.sign(stamps, Optional.of(withhold).filter(_ -> mayWithhold));
            lastSigned.putAll(payments);
            signed.addAll(payments.values());
        }
        signed.addAll(attempt.signNotes(notes));
        return signed;
    }

    /** A request with an id of its own cannot be signed under another, so the end of that id is the request's. */
    private Optional<Note> endOfChosenId(Attempt attempt, int place) {
        Transaction last = lastSigned.get(place);
        if (last == null || !request.hasChosenId(place)) {
            return Optional.empty();
        }
        return attempt.previous(place)
                .filter(answer -> answer.key().equals(last.key()))
                .flatMap(answer -> switch (answer) {
                    case Answer.Expired _ -> Optional.of(new Note.Earlier(last.key(), Optional.empty(), 0, 0));
                    case Answer.Saved displaced when !displaced.proof().isOwn() -> Optional.of(endOf(last, displaced));
                    default -> Optional.empty();
                });
    }

    /** The rival may be this very request, as release 0.2 signed it. */
    private static Note endOf(Transaction last, Answer.Saved displaced) {
        TransactionBody body = last.body();
        var unclaimed = new TransactionBody(
                body.networkTag(),
                body.id(),
                body.origin(),
                body.signers(),
                body.operations(),
                body.reference(),
                body.memo());
        TransactionKey rival = displaced.receipt().key();
        boolean same = rival.bodyHash().equals(unclaimed.hash());
        return new Note.Earlier(
                same ? rival : last.key(),
                Optional.of(same ? displaced.receipt().outcome() : displaced.outcome()),
                displaced.height(),
                displaced.position());
    }

    private PaymentRequest.Stamp stamp(Attempt attempt, PaymentKey key) {
        Claim any = attempt.claim(attempt.open().getFirst(), fingerprint);
        var claim = new Claim(
                any.member(), any.log(), any.memberKey(), any.sinceMillis(), List.of(key), fingerprint, any.detail());
        return new PaymentRequest.Stamp(
                attempt.newId(),
                notAfterMillis.map(millis -> attempt.notAfter(claim, millis)).orElse(claim));
    }
}
