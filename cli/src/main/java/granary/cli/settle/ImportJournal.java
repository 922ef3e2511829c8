package granary.cli.settle;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.journal.PaymentJournal;
import granary.member.accounts.ImportFile;
import granary.member.accounts.ImportRow;
import granary.protocol.transaction.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Durably records and sends the transactions that import accounts, so that an interrupted import can resume. They are
 * stored in lots, groups that are signed together, numbered from 0 with no gap. The ledger, and not this journal, keeps
 * a balance from being issued twice. The journal tells the accounts that this folder imported from those that others
 * opened.
 */
final class ImportJournal {
    private static final int LOTS_AT_ONCE = 16;

    /** A transaction that did not settle when it was sent, with its answer. */
    record Failure(List<ImportRow> rows, Answer answer) {}

    private record Sent(Transaction transaction, Answer answer) {}

    private final PaymentJournal journal;
    private final GranaryClient client;
    private final Duration timeout;
    private final Map<Long, ImportRow> imported = new HashMap<>();
    private final List<Transaction> unanswered = new ArrayList<>();
    private int lots;

    ImportJournal(PaymentJournal journal, GranaryClient client, Duration timeout) {
        this.journal = journal;
        this.client = client;
        this.timeout = timeout;
        for (var lot = journal.signed(key(0)); lot.isPresent(); lot = journal.signed(key(++lots))) {
            for (Transaction transaction : lot.get()) {
                journal.answer(transaction.key())
                        .ifPresentOrElse(answer -> note(transaction, answer), () -> unanswered.add(transaction));
            }
        }
    }

    /** Returns the rows that have settled, by account. */
    Map<Long, ImportRow> imported() {
        return Collections.unmodifiableMap(imported);
    }

    /** Whether an earlier run has opened one of these accounts, or has signed for one and not learnt the outcome. */
    boolean mayHaveOpened(Predicate<Long> account) {
        return imported.keySet().stream().anyMatch(account)
                || unanswered.stream()
                        .flatMap(transaction -> rowsOf(transaction).stream())
                        .map(ImportRow::account)
                        .anyMatch(account);
    }

    /**
     * Learns the outcomes that an earlier run left unknown, and that concern this file. A transaction is sent again only
     * if {@code mayResend}, and all its rows are still in the file. Returns false if an outcome is still unknown.
     */
    boolean resolve(ImportFile file, boolean mayResend) {
        List<Transaction> concerned = unanswered.stream()
                .filter(transaction -> rowsOf(transaction).stream().anyMatch(row -> file.lists(row.account())))
                .toList();
        List<CompletableFuture<Answer>> asked = concerned.stream()
                .map(transaction -> mayResend && rowsOf(transaction).stream().allMatch(file::has)
                        ? client.submit(transaction, timeout)
                        : client.outcome(transaction.key(), timeout))
                .toList();
        List<Answer> answers = asked.stream().map(CompletableFuture::join).toList();
        journal.remember(answers);
        for (int index = 0; index < answers.size(); index++) {
            note(concerned.get(index), answers.get(index));
        }
        return answers.stream().noneMatch(Answer.Unknown.class::isInstance);
    }

    /**
     * Signs, journals and sends each lot. It signs no more once a transaction has not settled.
     *
     * @param settled is told after each settled transaction how many rows it had
     * @return the first transaction whose outcome is unknown, or else the first that did not settle
     */
    Optional<Failure> send(Stream<Supplier<List<Transaction>>> unsigned, IntConsumer settled) {
        var stopped = new AtomicBoolean();
        var failures = new ArrayList<Failure>();
        unsigned.takeWhile(_ -> !stopped.get())
                .map(sign -> journal.signOnce(key(lots++), new byte[0], sign))
                .gather(Gatherers.mapConcurrent(LOTS_AT_ONCE, lot -> send(lot, stopped)))
                .flatMap(List::stream)
                .forEach(sent -> {
                    note(sent.transaction(), sent.answer());
                    if (sent.answer() instanceof Answer.Settled) {
                        settled.accept(rowsOf(sent.transaction()).size());
                    } else {
                        failures.add(new Failure(rowsOf(sent.transaction()), sent.answer()));
                    }
                });
        return failures.stream()
                .filter(failure -> failure.answer() instanceof Answer.Unknown)
                .findFirst()
                .or(() -> failures.stream().findFirst());
    }

    private List<Sent> send(List<Transaction> lot, AtomicBoolean stopped) {
        List<Answer> answers = journal.send(client, lot, timeout);
        var sent = new ArrayList<Sent>();
        for (int index = 0; index < lot.size(); index++) {
            sent.add(new Sent(lot.get(index), answers.get(index)));
            if (!(answers.get(index) instanceof Answer.Settled)) {
                stopped.set(true);
            }
        }
        return sent;
    }

    private void note(Transaction transaction, Answer answer) {
        if (answer instanceof Answer.Settled) {
            rowsOf(transaction).forEach(row -> imported.put(row.account(), row));
        }
    }

    private static List<ImportRow> rowsOf(Transaction transaction) {
        return ImportRow.in(transaction.body().operations());
    }

    private static String key(int lot) {
        return "lot/" + lot;
    }
}
