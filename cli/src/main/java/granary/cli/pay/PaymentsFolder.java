package granary.cli.pay;

import granary.cli.terminal.AtomicFile;
import granary.client.journal.JournalPlace;
import granary.client.journal.NeverPaidFile;
import granary.client.journal.PaymentJournal;
import granary.protocol.genesis.Genesis;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The folder in which {@code pay} keeps its journal and its runs. A file beside it shows that there has been a journal,
 * so that going back to a time before the first payment is noticed like any other restore.
 */
public record PaymentsFolder(Path dir) {
    /** Creates the journal ahead of the first payment, so that every copy of {@code dir} has one and is noticed. */
    public void prepare(Genesis genesis) {
        if (Files.notExists(path()) && Files.notExists(trace())) {
            openJournal(genesis).close();
        }
    }

    /** Whether {@code pay} has ever had a journal here, as far as the folder shows. */
    public boolean wasUsed() {
        return hasHadAJournal() || !Files.notExists(path());
    }

    Path path() {
        return dir.resolve("payments");
    }

    /** Only the journal and the ledger can rule out a run, since a restore may have lost its manifest, or this whole folder. */
    boolean mayHavePaid() {
        return wasUsed() || !new NeverPaidFile(dir).vouchesFor(NeverPaidFile.Use.JOURNAL_OF_PAY);
    }

    private boolean hasHadAJournal() {
        return !Files.notExists(trace());
    }

    /** Refuses to create a journal beside earlier runs, since their own may only be on a disk that is not mounted. */
    PaymentJournal openJournal(Genesis genesis) {
        Path folder = path().resolve("journal");
        if (!PaymentJournal.exists(folder) && PaymentRunMatcher.existIn(path())) {
            throw new SetupException(
                    ("%s is gone, and it says what earlier runs have paid. Restore it from any copy, or"
                                    + " move %s away. Either way, what it lacks is then recovered from the ledger")
                            .formatted(folder, path()));
        }
        var neverPaid = new NeverPaidFile(dir);
        PaymentJournal journal = PaymentJournal.open(
                folder,
                genesis,
                hasHadAJournal() || !neverPaid.vouchesFor(NeverPaidFile.Use.JOURNAL_OF_PAY),
                new JournalPlace(dir, "pay"));
        try {
            if (!hasHadAJournal()) {
                neverPaid.spendOn(NeverPaidFile.Use.JOURNAL_OF_PAY);
                AtomicFile.write(trace(), "This folder has had a journal of payments. Keep this file.\n");
            }
            return journal;
        } catch (IOException e) {
            journal.close();
            throw new SetupException("cannot write " + trace() + ": " + e, e);
        }
    }

    private Path trace() {
        return dir.resolve("payments.kept");
    }
}
