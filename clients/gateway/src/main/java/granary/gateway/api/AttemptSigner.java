package granary.gateway.api;

import granary.client.answer.Answer;
import granary.client.interbank.Route;
import granary.client.keys.Attempt;
import granary.client.keys.Note;
import granary.gateway.http.ApiCall;
import granary.gateway.http.MemoryCosts;
import granary.gateway.http.Problem;
import granary.gateway.keys.BulkRoutes;
import granary.gateway.keys.KeyOutcome;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Signs what one request sends in each attempt: for each unused key its transaction, or the note that it has none. */
final class AttemptSigner {
    private final Timing timing;
    private final ApiCall call;
    private final PaymentRequest request;
    private final Fingerprint fingerprint;
    private final Optional<Long> notAfterMillis;
    private final Map<Integer, Transaction> lastSigned = new HashMap<>();
    private final SortedMap<Integer, String> lacks = new TreeMap<>();

    AttemptSigner(
            Timing timing,
            ApiCall call,
            PaymentRequest request,
            Fingerprint fingerprint,
            Optional<Long> notAfterMillis) {
        this.timing = timing;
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
        return sign(attempt, List.of(key), Optional.empty());
    }

    /** Signs for what is left of a bulk that has begun. */
    List<Transaction> rest(Attempt attempt, List<PaymentKey> items, BulkRoutes routes) {
        return sign(attempt, items, Optional.of(routes));
    }

    /** Says, for each place that {@link #rest} has left unsigned, what this gateway lacks. */
    SortedMap<Integer, String> lacks() {
        return lacks;
    }

    /**
     * Signs a bulk, or its first lot, in the attempt that is to open it, and throws its first mistake. Its items are unused in that
     * attempt's view, since none is sent before the opening has been saved.
     */
    SortedMap<Integer, Transaction> whole(Attempt opening, List<PaymentKey> items) {
        var stamps = new TreeMap<Integer, PaymentRequest.Stamp>();
        items.forEach(item -> stamps.put(stamps.size(), stamp(opening, item)));
        return payments(opening, stamps, Optional.empty());
    }

    List<Transaction> note(Attempt attempt, List<PaymentKey> guards, Note note) {
        return attempt.signNotes(List.of(attempt.note(0, fingerprint, guards, note)));
    }

    /** Must be called before these leave the gateway. */
    List<Transaction> logged(List<Transaction> signed) {
        if (!signed.isEmpty()) {
            call.logSignatures(signed.stream().map(Transaction::key).toList());
        }
        return signed;
    }

    private List<Transaction> sign(Attempt attempt, List<PaymentKey> keys, Optional<BulkRoutes> routes) {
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
            signed.addAll(payments(attempt, stamps, routes.map(taken -> begun(attempt, taken, noting)))
                    .values());
        }
        signed.addAll(attempt.signNotes(notes));
        return signed;
    }

    private SortedMap<Integer, Transaction> payments(
            Attempt attempt, SortedMap<Integer, PaymentRequest.Stamp> stamps, Optional<PaymentRequest.Begun> begun) {
        // The gateway's clock may be slow, and the view is old after a halt.
        long nowMillis = Math.max(attempt.view().timeMillis(), System.currentTimeMillis());
        for (int place : stamps.keySet()) {
            Optional<TransactionId> early = request.chosenId(place).filter(id -> id.opensMillis(timing) > nowMillis);
            if (begun.isEmpty() && early.isPresent()) {
                throw Problem.BAD_REQUEST.because("the time of the id " + early.get()
                        + " lies ahead; use a draft for a transaction that must wait");
            }
        }
        SortedMap<Integer, Transaction> signed = request.sign(stamps, begun);
        lastSigned.putAll(signed);
        call.share()
                .holdSigned(lastSigned.values().stream()
                        .mapToLong(each -> MemoryCosts.ofSigned(each.bytes().length()))
                        .sum());
        return signed;
    }

    private PaymentRequest.Begun begun(Attempt attempt, BulkRoutes routes, BiConsumer<Integer, Note> noting) {
        return new PaymentRequest.Begun() {
            @Override
            public boolean tookRoutes() {
                return routes.tookAny(attempt.view());
            }

            @Override
            public boolean tookAllOf(Supplier<Set<Route>> all) {
                return routes.tookAllOf(attempt.view(), all);
            }

            @Override
            public boolean tookRoute(AssetId from, AssetId to) {
                return routes.mayHaveTaken(attempt.view(), from, to);
            }

            @Override
            public boolean mayHaveTakenAnother(Route route) {
                return routes.mayHaveTakenAnother(attempt.view(), route);
            }

            @Override
            public void refuse(int place) {
                noting.accept(place, KeyOutcome.Reason.NO_ROUTE.note());
            }

            @Override
            public void defer(int place) {
                attempt.defer(place);
            }

            @Override
            public void leave(int place, String lack) {
                attempt.leave(place);
                lacks.put(place, lack);
            }
        };
    }

    /** A request with an id of its own cannot be signed under another, so the end of that id is the request's. */
    private Optional<Note> endOfChosenId(Attempt attempt, int place) {
        Transaction last = lastSigned.get(place);
        if (last == null || request.chosenId(place).isEmpty()) {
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
