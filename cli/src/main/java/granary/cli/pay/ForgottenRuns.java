package granary.cli.pay;

import granary.client.journal.ForgottenIndex;
import granary.client.journal.ForgottenTransaction;
import granary.client.journal.JournalMemory;
import granary.client.journal.TaggedIds;
import granary.protocol.codec.Bytes;
import granary.protocol.state.Entry;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The payments that the ledger has shown and the journal had forgotten, by run. Their ids hold a fingerprint of their
 * run's name, so a run whose name is lost too is called after that fingerprint.
 */
final class ForgottenRuns {
    private static final String PREFIX = "recovered-";
    private static final Pattern RECOVERED = Pattern.compile(PREFIX + "[0-9a-f]{12}");

    /**
     * These bits are 0 in a run's fingerprint. The journal takes one in 4,096 random ids for its own, and each of those
     * would otherwise pass for a run whose name is lost.
     */
    private static final long CHECK_BITS = 0xfff;

    /** No row has this memo, since it is not UTF-8. */
    private static final Bytes OTHER_MEMO = Bytes.wrap(new byte[] {-1});

    private final TaggedIds ids;
    private final BiPredicate<ForgottenTransaction, Payment> hasMemoOf;
    private final Map<Long, List<ForgottenTransaction>> byRun;
    private final Map<Long, List<Result>> refusedByRun;
    private final Set<Long> refusedRuns;
    private final List<PaymentRow> rows;

    ForgottenRuns(
            TaggedIds ids,
            List<ForgottenTransaction> forgotten,
            List<Result> refusals,
            List<PaymentRow> rows,
            BiPredicate<ForgottenTransaction, Payment> hasMemoOf) {
        this.ids = ids;
        this.hasMemoOf = hasMemoOf;
        byRun = forgotten.stream().collect(Collectors.groupingBy(paid -> ids.fingerprintIn(paid.key())));
        this.rows = rows;
        refusedRuns = refusals.stream()
                .map(refusal -> ids.fingerprintIn(refusal.key()))
                .collect(Collectors.toSet());
        Set<Long> payers = payers();
        refusedByRun = refusals.stream()
                .filter(refusal -> payers.contains(refusal.key().origin()))
                .collect(Collectors.groupingBy(refusal -> ids.fingerprintIn(refusal.key())));
    }

    static ForgottenRuns in(
            JournalMemory memory,
            TaggedIds ids,
            List<PaymentRow> rows,
            BiPredicate<ForgottenTransaction, Payment> hasMemoOf) {
        return new ForgottenRuns(ids, memory.allForgotten(), memory.refusals().all(), rows, hasMemoOf);
    }

    /** The lowest bit of an id's serial number says whether its payment has a memo. */
    static long serial(long count, Payment payment) {
        return 2 * count + (payment.memo().length() == 0 ? 0 : 1);
    }

    /** Only what has the fingerprint of a run is stored. */
    static ForgottenIndex index(TaggedIds ids) {
        return new ForgottenIndex() {
            @Override
            public List<Long> fingerprintsOf(Entry entry) {
                return Stream.of(ids.fingerprintIn(entry.transaction()))
                        .filter(ForgottenRuns::isOfARun)
                        .toList();
            }

            @Override
            public boolean mayHaveMade(long fingerprint) {
                return isOfARun(fingerprint);
            }
        };
    }

    private static boolean isOfARun(long fingerprint) {
        return (fingerprint & CHECK_BITS) == 0;
    }

    TaggedIds ids() {
        return ids;
    }

    /** Names with the same fingerprint are names of one run. */
    long fingerprintOf(String name) {
        long whole = RECOVERED.matcher(name).matches()
                ? HexFormat.fromHexDigitsToLong(name.substring(PREFIX.length()))
                : ids.fingerprint(name);
        return whole & ~CHECK_BITS;
    }

    /** Returns the names of the runs that have paid, or in which one of the file's payers was refused. */
    List<String> names() {
        return namesOf(refusedByRun.keySet());
    }

    private List<String> namesOf(Set<Long> refused) {
        return Stream.concat(byRun.keySet().stream(), refused.stream())
                .distinct()
                .filter(ForgottenRuns::isOfARun)
                .sorted()
                .map(fingerprint -> PREFIX + "%012x".formatted(fingerprint))
                .toList();
    }

    /**
     * Whether the run may be only one ordinary transfer, whose random id has the form of a run's. A second payment tells
     * a true run, and so does the serial number that a run begins with.
     */
    boolean mayBeChance(String name) {
        List<ForgottenTransaction> paid = byRun.getOrDefault(fingerprintOf(name), List.of());
        return paid.size() == 1 && TaggedIds.serialIn(paid.getFirst().key().id()) / 2 != 0;
    }

    /**
     * Returns what the run has paid besides its known attempts, if a row has its payer, its payee or its reference. No row
     * could repeat any other payment, and another of the member's folders may have made that under the same name.
     */
    List<PaymentAttempt> bearingOnTheFile(String name, Collection<PaymentAttempt> known) {
        Set<Long> payers = payers();
        Set<Long> payees = rows.stream().map(row -> row.payment().to()).collect(Collectors.toSet());
        Set<String> references = rows.stream()
                .map(row -> row.payment().reference())
                .filter(reference -> !reference.isEmpty())
                .collect(Collectors.toSet());
        return of(name, known).stream()
                .filter(attempt -> payers.contains(attempt.payment().from())
                        || payees.contains(attempt.payment().to())
                        || references.contains(attempt.payment().reference()))
                .toList();
    }

    /** Whether the ledger has shown anything of the run: a payment, or a refusal of any payer. */
    boolean has(String name) {
        return byRun.containsKey(fingerprintOf(name)) || refusedRuns.contains(fingerprintOf(name));
    }

    /** Whether the ledger has shown a payment of the run, or a refusal of the file's payers, with an id of that time or later. */
    boolean signedSince(String name, long timeMillis) {
        return Stream.concat(
                        byRun.getOrDefault(fingerprintOf(name), List.of()).stream()
                                .map(ForgottenTransaction::key),
                        refusalsOf(name, List.of()).stream().map(Result::key))
                .anyMatch(key -> key.id().timeMillis() >= timeMillis);
    }

    /** Returns the names of all the runs of which the ledger has shown anything. */
    List<String> allNames() {
        return namesOf(refusedRuns);
    }

    /**
     * Whether all that the ledger shows of the run is refusals, and some are from the file's payers. A refusal that its
     * origin did not sign counts only with a run's first serial number, which rules out chance. A stranger can still make
     * one by trial, and that costs a question but never a payment.
     */
    boolean wasOnlyRefused(String name) {
        return !byRun.containsKey(fingerprintOf(name))
                && refusalsOf(name, List.of()).stream()
                        .anyMatch(refusal -> refusal.outcome().usesId()
                                || TaggedIds.serialIn(refusal.key().id()) / 2 == 0);
    }

    /** Returns the run's refusals from the file's own payers, besides those under the ids of its known attempts. */
    List<Result> refusalsOf(String name, Collection<PaymentAttempt> known) {
        Set<TransactionId> knownIds =
                known.stream().map(attempt -> attempt.key().id()).collect(Collectors.toSet());
        return refusedByRun.getOrDefault(fingerprintOf(name), List.of()).stream()
                .filter(refusal -> !knownIds.contains(refusal.key().id()))
                .toList();
    }

    private Set<Long> payers() {
        return rows.stream().map(row -> row.payment().from()).collect(Collectors.toSet());
    }

    List<PaymentAttempt> attemptsOf(String name) {
        return of(name, List.of());
    }

    List<Payment> paymentsOf(String name) {
        return attemptsOf(name).stream().map(PaymentAttempt::payment).toList();
    }

    /**
     * Returns what the run has paid besides its known attempts, whether or not the file still has those payers. An entry
     * shows no memo, so a payment that had one is looked for among the rows that are not known as paid.
     */
    private List<PaymentAttempt> of(String name, Collection<PaymentAttempt> known) {
        List<ForgottenTransaction> forgotten = byRun.getOrDefault(fingerprintOf(name), List.of());
        if (forgotten.isEmpty()) {
            return List.of();
        }
        Set<TransactionKey> paid =
                forgotten.stream().map(ForgottenTransaction::key).collect(Collectors.toSet());
        List<PaymentAttempt> binding = known.stream()
                .filter(attempt -> attempt.state() == PaymentAttempt.State.SETTLED || paid.contains(attempt.key()))
                .toList();
        Map<Payment, Deque<Payment>> unmatched = new HashMap<>();
        for (PaymentRow row : new Reconciliation(rows, binding).unsigned()) {
            unmatched
                    .computeIfAbsent(row.payment().withoutMemo(), _ -> new ArrayDeque<>(1))
                    .add(row.payment());
        }
        Set<TransactionKey> keys = known.stream().map(PaymentAttempt::key).collect(Collectors.toSet());
        var attempts = new ArrayList<PaymentAttempt>();
        for (ForgottenTransaction transaction : forgotten) {
            var shown = new Payment(transaction.payment(), transaction.entry().reference(), Bytes.EMPTY);
            Deque<Payment> alike = unmatched.getOrDefault(shown, new ArrayDeque<>(0));
            if (!keys.contains(transaction.key())) {
                boolean hadMemo = TaggedIds.serialIn(transaction.key().id()) % 2 == 1;
                attempts.add(PaymentAttempt.settled(transaction, hadMemo ? withMemo(transaction, alike) : shown));
            }
        }
        return attempts;
    }

    private Payment withMemo(ForgottenTransaction transaction, Deque<Payment> alike) {
        Optional<Payment> found =
                alike.stream().filter(row -> hasMemoOf.test(transaction, row)).findFirst();
        found.ifPresent(alike::remove);
        return found.orElseGet(
                () -> new Payment(transaction.payment(), transaction.entry().reference(), OTHER_MEMO));
    }
}
