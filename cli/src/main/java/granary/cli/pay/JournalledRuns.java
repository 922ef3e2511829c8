package granary.cli.pay;

import granary.client.journal.PaymentJournal;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The runs for which the journal had lots when it was opened. A run's manifest is a file of its own, so after a restore it
 * may be missing or of another age. Only the journal and the ledger say what a run has signed.
 */
final class JournalledRuns {
    private static final char SEPARATOR = '/';

    private final PaymentJournal journal;
    private final List<String> names;

    JournalledRuns(PaymentJournal journal) {
        this.journal = journal;
        var found = new ArrayList<String>();
        Optional<String> key = journal.firstKeyFrom("");
        while (key.isPresent()) {
            String name = key.get().substring(0, key.get().indexOf(SEPARATOR));
            found.add(name);
            // This sorts just after all the run's lots, so only one of them is read.
            key = journal.firstKeyFrom(name + (char) (SEPARATOR + 1));
        }
        names = List.copyOf(found);
    }

    static String key(String name, int lot) {
        return name + SEPARATOR + lot;
    }

    List<String> names() {
        return names;
    }

    Stream<List<Transaction>> lots(String name) {
        return IntStream.iterate(0, lot -> lot + 1)
                .mapToObj(lot -> journal.signed(key(name, lot)))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow);
    }

    Stream<Transaction> transactions(String name) {
        return lots(name).flatMap(List::stream);
    }

    PaymentAttempt attempt(Transaction transaction) {
        return journal.answer(transaction.key())
                .map(answer -> PaymentAttempt.of(transaction, answer))
                .orElseGet(() -> PaymentAttempt.open(transaction));
    }
}
