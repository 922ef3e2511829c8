package granary.cli.pay;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.interbank.PaymentRouter;
import granary.client.journal.PaymentJournal;
import granary.client.journal.TaggedIds;
import granary.client.trade.TradeException;
import granary.protocol.crypto.Signer;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.genesis.Genesis;
import granary.protocol.state.Result;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.SetupException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Signs, journals and sends the transactions of one named payment run. The journal holds them in lots, numbered from 0
 * with no gap.
 */
final class PaymentRun {
    private static final int LOT = 512;
    private static final int LOTS_AT_ONCE = 16;

    private final String name;
    private final PaymentJournal journal;
    private final Genesis genesis;
    private final TaggedIds ids;
    private final long fingerprint;
    private final Map<TransactionKey, PaymentAttempt> attempts = new LinkedHashMap<>();
    private List<Result> forgottenRefusals;
    private int lots;
    private long signed;

    PaymentRun(String name, PaymentJournal journal, Genesis genesis, ForgottenRuns forgotten) {
        this.name = name;
        this.journal = journal;
        this.genesis = genesis;
        ids = forgotten.ids();
        fingerprint = forgotten.fingerprintOf(name);
        var journalled = new JournalledRuns(journal);
        // A run that has been recovered may have lots under each of its two names.
        for (String alias : journalled.names()) {
            if (forgotten.fingerprintOf(alias) == fingerprint) {
                journalled.lots(alias).forEach(lot -> {
                    lot.forEach(transaction -> note(journalled.attempt(transaction)));
                    lots += alias.equals(name) ? 1 : 0;
                });
            }
        }
        forgotten.bearingOnTheFile(name, attempts.values()).forEach(this::note);
        forgottenRefusals = forgotten.refusalsOf(name, attempts.values());
    }

    Reconciliation tally(List<PaymentRow> rows) {
        return new Reconciliation(rows, attempts.values());
    }

    /**
     * Finds out, without sending them, what became of transactions whose rows have left the file. That can be known for
     * sure only once their window has closed.
     */
    void resolveStrayAttempts(List<PaymentRow> rows, GranaryClient client, Duration timeout) {
        List<PaymentAttempt> open = tally(rows).strays().stream()
                .filter(attempt -> attempt.state() == PaymentAttempt.State.OPEN)
                .toList();
        List<Answer> answers = open.stream().map(attempt -> client.outcome(attempt.key(), timeout)).toList().stream()
                .map(CompletableFuture::join)
                .toList();
        journal.remember(answers);
        IntStream.range(0, open.size())
                .forEach(index ->
                        note(PaymentAttempt.of(open.get(index).transaction().orElseThrow(), answers.get(index))));
    }

    /** A refusal is final and moved nothing, so its row may be signed anew. */
    void forgetRefusals() {
        attempts.values().removeIf(attempt -> attempt.state() == PaymentAttempt.State.REFUSED);
        forgottenRefusals = List.of();
    }

    /** The ledger does not say which row a refusal was for, so any unsigned row of its payer may be that one. */
    void requireNoForgottenRefusal(List<PaymentRow> unsigned) {
        Set<Long> payers = unsigned.stream().map(row -> row.payment().from()).collect(Collectors.toSet());
        List<Result> refusals = forgottenRefusals.stream()
                .filter(refusal -> payers.contains(refusal.key().origin()))
                .toList();
        if (!refusals.isEmpty()) {
            throw new SetupException("""
                    the ledger refused %,d payments of the run %s that the journal no longer has, such as one from %d (%s), \
                    so nothing more was signed. Take out the rows that should stay unpaid, and add --run %s --retry-refused.""".formatted(
                            refusals.size(),
                            name,
                            refusals.getFirst().key().origin(),
                            refusals.getFirst().outcome(),
                            name));
        }
    }

    /**
     * Resends the transactions that have no outcome, and then signs and sends these payments. It signs no more once an
     * answer is overdue.
     *
     * @param answered is told after each lot how many more have settled or been refused
     * @return false if it stopped for that reason
     */
    boolean pay(
            List<RowValidator.ValidatedRows> payments,
            PaymentRouter router,
            GranaryClient client,
            Duration timeout,
            IntConsumer answered) {
        var overdue = new AtomicBoolean();
        List<Transaction> open = attempts.values().stream()
                .filter(attempt -> attempt.state() == PaymentAttempt.State.OPEN)
                .map(attempt -> attempt.transaction().orElseThrow())
                .toList();
        Stream.concat(
                        open.stream().gather(Gatherers.windowFixed(LOT)),
                        payments.stream()
                                .gather(Gatherers.windowFixed(LOT))
                                .takeWhile(_ -> !overdue.get())
                                .map(lot -> file(lot, router)))
                .gather(Gatherers.mapConcurrent(LOTS_AT_ONCE, lot -> send(lot, client, timeout, overdue)))
                .forEach(lot -> {
                    lot.forEach(this::note);
                    answered.accept((int)
                            lot.stream().filter(attempt -> attempt.height() > 0).count());
                });
        return !overdue.get();
    }

    private List<PaymentAttempt> send(
            List<Transaction> lot, GranaryClient client, Duration timeout, AtomicBoolean overdue) {
        List<Answer> answers = journal.send(client, lot, timeout);
        if (answers.stream().anyMatch(Answer.Unknown.class::isInstance)) {
            overdue.set(true);
        }
        return IntStream.range(0, lot.size())
                .mapToObj(index -> PaymentAttempt.of(lot.get(index), answers.get(index)))
                .toList();
    }

    /**
     * Signs and journals one lot. Lots are journalled one at a time, so that a crash leaves no gap with signed payments
     * beyond it.
     */
    private List<Transaction> file(List<RowValidator.ValidatedRows> lot, PaymentRouter router) {
        return journal.signOnce(JournalledRuns.key(name, lots++), new byte[0], () -> sign(lot, router));
    }

    private List<Transaction> sign(List<RowValidator.ValidatedRows> lot, PaymentRouter router) {
        var payers = new HashMap<Long, List<Signer>>();
        var bodies = new ArrayList<TransactionBody>();
        for (RowValidator.ValidatedRows validated : lot) {
            TransactionBody direct = body(validated);
            payers.put(direct.origin(), validated.signers());
            bodies.add(validated
                    .route()
                    .map(route -> router.through(route, direct))
                    .orElse(direct));
        }
        try {
            return router.sign(bodies, body -> Objects.requireNonNull(payers.get(body.origin())));
        } catch (TradeException declined) {
            // Earlier lots may have been paid, so this must not be reported as bad input, which means that nothing was
            // sent.
            throw new SignerUnavailableException(declined.getMessage() + ". Run this again: nobody is paid twice");
        }
    }

    private TransactionBody body(RowValidator.ValidatedRows validated) {
        Payment payment = validated.payment();
        return new TransactionBody(
                TransactionBody.networkTag(genesis),
                ids.id(
                        payment.from(),
                        System.currentTimeMillis(),
                        fingerprint,
                        ForgottenRuns.serial(signed++, payment)),
                payment.from(),
                validated.signers().stream().map(Signer::publicKey).toList(),
                List.of(payment.transfer()),
                payment.reference(),
                payment.memo());
    }

    private void note(PaymentAttempt attempt) {
        attempts.put(attempt.key(), attempt);
    }
}
