package granary.gateway.api;

import static granary.gateway.api.KeyMark.JOURNAL_BITS;

import granary.client.journal.ForgottenRefusals;
import granary.client.journal.ForgottenTransaction;
import granary.client.journal.JournalMemory;
import granary.client.journal.TaggedIds;
import granary.gateway.access.NotGrantedException;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.http.RetryAdvice;
import granary.protocol.crypto.Hash;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.Result;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes the ids for an idempotency key that the journal does not have. If the ledger has shown that the journal has
 * only forgotten the key, they are the ids that it had. A retry then makes the same transactions again, and gets their
 * outcomes.
 *
 * <p>A key's fingerprint is the same in all of a member's journals, but for its last bits. So a journal also finds what
 * another has paid under the key, and can tell that from its own. The other may have stood in for it, or may serve other
 * callers, so the request is neither paid nor reported as paid.
 */
final class KeyIds {
    private final GatewayServices services;
    private final ApiCall call;
    private final TaggedIds ids;
    private final long fingerprint;
    private final int firstSerial;
    private long timeMillis;
    private Set<Hash> bodiesThatRan = Set.of();
    private Set<Long> namedPayers = Set.of();

    KeyIds(GatewayServices services, ApiCall call, String key) {
        this.services = services;
        this.call = call;
        ids = services.recovery().ids();
        KeyMark mark = KeyMark.of(key, ids, services.journal().secretIds());
        fingerprint = mark.fingerprint();
        firstSerial = mark.firstSerial();
    }

    /** Notes the request's payers, which the caller is granted, in case it turns out that it cannot be signed. */
    void notePayers(List<Long> payers) {
        namedPayers = Set.copyOf(payers);
    }

    /** The first call may wait for the journal's recovery, so a request's mistakes should be found before it. */
    TransactionId at(int place, long origin) {
        return withSerial(firstSerial + place, origin);
    }

    private TransactionId withSerial(int serial, long origin) {
        if (timeMillis == 0) {
            awaitRecovery();
            timeMillis = first(forgotten())
                    .or(this::refused)
                    .map(TransactionId::timeMillis)
                    .orElseGet(System::currentTimeMillis);
            bodiesThatRan = Stream.concat(forgotten().stream(), refusals().map(Result::key))
                    .map(TransactionKey::bodyHash)
                    .collect(Collectors.toSet());
        }
        return ids.id(origin, timeMillis, fingerprint, serial);
    }

    private void awaitRecovery() {
        services.recovery().catchUp(call.timeLeft());
        services.journal().memory().requireRecovered();
    }

    /** Operations that make no entry get an id that asks to be listed, since no feed would show that they have settled. */
    TransactionId of(List<Operation> operations, long origin) {
        TransactionId plain = at(0, origin);
        boolean makesNoEntry = operations.stream().allMatch(Operation.DefineAsset.class::isInstance);
        return makesNoEntry && !refused().equals(Optional.of(plain))
                ? withSerial(RefusalPage.LISTED_BITS, origin)
                : plain;
    }

    /** Whether the ledger has shown exactly this body, which has one of these ids, as settled or refused. */
    boolean ranBefore(Supplier<TransactionBody> body) {
        return !bodiesThatRan.isEmpty() && bodiesThatRan.contains(body.get().hash());
    }

    /**
     * Whether another copy of the journal has paid under the key, and by none of the transactions that this copy has for
     * it. Throws while a recovery may yet show that.
     */
    boolean hasPaidBeside(Supplier<List<Transaction>> filed) {
        JournalMemory memory = services.journal().memory();
        if (memory.isRecovering()) {
            services.recovery().catchUp(call.timeLeft());
            memory.requireRecovered();
        }
        Set<TransactionKey> paid = Set.copyOf(memory.settledBetween(fingerprint, fingerprint + 1));
        return !paid.isEmpty() && filed.get().stream().map(Transaction::key).noneMatch(paid::contains);
    }

    /** Signs for a key that {@link #hasPaidBeside} its entry, and so must never get new ids. */
    List<Transaction> signedAgain(Function<KeyIds, List<Transaction>> sign) {
        List<Transaction> signed = signed(sign);
        if (hasPaidBeside(() -> signed)) {
            throw paidAs(services.journal()
                    .memory()
                    .settledBetween(fingerprint, fingerprint + 1)
                    .getFirst()
                    .id());
        }
        return signed;
    }

    /** Returns what {@code sign} makes, unless that is not what a forgotten key has paid. */
    List<Transaction> signed(Function<KeyIds, List<Transaction>> sign) {
        List<Transaction> signed;
        try {
            signed = sign.apply(this);
        } catch (RuntimeException e) {
            if (isMistake(e)) {
                requireUnusedDespite(e);
            }
            throw e;
        }
        List<TransactionKey> forgotten = forgotten();
        if (!forgotten.isEmpty()) {
            Set<TransactionKey> made = signed.stream().map(Transaction::key).collect(Collectors.toSet());
            for (TransactionKey paid : forgotten) {
                if (!made.contains(paid)) {
                    throw paidAs(paid.id());
                }
            }
        } else if (refused().isEmpty()) {
            requireUnpaidElsewhere(payersOf(signed));
            requireUnrefusedElsewhere(payersOf(signed));
        }
        return signed;
    }

    /** A request that is a mistake now may have run before, and its caller must not correct it and so pay again. */
    private void requireUnusedDespite(RuntimeException mistake) {
        // Of the mistakes that are found before the first id, only this one can befall a request that has paid.
        if (mistake instanceof ProblemException problem && problem.is(Problem.MISSING_SIGNER)) {
            awaitRecovery();
        }
        Optional<TransactionId> paid = first(forgotten());
        if (paid.isPresent()) {
            throw paidAs(paid.get());
        }
        requireUnpaidElsewhere(namedPayers);
        if (refused().isEmpty()) {
            requireUnrefusedElsewhere(namedPayers);
        }
    }

    static Set<Long> payersOf(List<Transaction> signed) {
        return signed.stream().map(each -> each.key().origin()).collect(Collectors.toSet());
    }

    /** What another payer has paid under an equal key was another request. */
    void requireUnpaidElsewhere(Set<Long> payers) {
        long lowest = fingerprint & ~JOURNAL_BITS;
        for (TransactionKey paid : services.journal().memory().settledBetween(lowest, lowest + JOURNAL_BITS + 1)) {
            if (payers.contains(paid.origin())) {
                throw Problem.KEY_USED_ELSEWHERE.because(
                        ("transaction %s of account %d settled under this key, through another journal of this member."
                                        + " Find it in the feed. If it is this payment, do not pay it again. If it is"
                                        + " another caller's, use a new key")
                                .formatted(paid.id(), paid.origin()));
            }
        }
    }

    /** A refusal is final, and its caller may have paid under a new key. One that used no id may be a stranger's. */
    private void requireUnrefusedElsewhere(Set<Long> payers) {
        long lowest = fingerprint & ~JOURNAL_BITS;
        for (Result refusal : services.journal().memory().refusals().between(lowest, lowest + JOURNAL_BITS + 1)) {
            TransactionKey key = refusal.key();
            if (refusal.outcome().usesId() && payers.contains(key.origin())) {
                throw Problem.KEY_USED_ELSEWHERE.because(
                        ("transaction %s of account %d was refused under this key, through another journal of this"
                                        + " member, and moved nothing. Use a new key, unless you have already paid"
                                        + " this under one")
                                .formatted(key.id(), key.origin()));
            }
        }
    }

    /** Returns what has settled under the key: first what made entries, from the earliest. */
    private List<TransactionKey> forgotten() {
        JournalMemory memory = services.journal().memory();
        return Stream.concat(
                        memory.forgotten(fingerprint).stream()
                                .sorted(Comparator.comparingLong(
                                        paid -> paid.entry().height()))
                                .map(ForgottenTransaction::key),
                        memory.refusals().settled(fingerprint).stream())
                .toList();
    }

    /** Under this id a retry gets its refusal again, and any other request can only expire or conflict. */
    private Optional<TransactionId> refused() {
        return ForgottenRefusals.idAmong(refusals());
    }

    private Stream<Result> refusals() {
        return services.journal().memory().refusals().between(fingerprint, fingerprint + 1).stream();
    }

    private static Optional<TransactionId> first(List<TransactionKey> forgotten) {
        return forgotten.stream().findFirst().map(TransactionKey::id);
    }

    /** A caller that is not granted the accounts is told nothing about the key. */
    private static boolean isMistake(RuntimeException failure) {
        return !(failure instanceof NotGrantedException)
                && ErrorMapper.foreseen(failure)
                        .filter(problem -> problem.retry() == RetryAdvice.CORRECTED)
                        .isPresent();
    }

    private static ProblemException paidAs(TransactionId id) {
        return Problem.KEY_FORGOTTEN.because(
                "transaction %s settled under this key before the journal was restored. This request differs, or its"
                                .formatted(id)
                        + " keys or its route have changed. Find the outcome in the feed, and do not pay it again");
    }
}
