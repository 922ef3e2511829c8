package granary.backoffice.files;

import granary.backoffice.iso20022.AccountName;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.client.answer.Answer;
import granary.client.journal.JournalPlace;
import granary.client.journal.NeverPaidFile;
import granary.client.journal.PaymentJournal;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Transaction;
import granary.runtime.SetupException;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Durably records each ISO 20022 file received, and what was signed or rejected for each of its payments, so that none
 * is paid twice. It is open for one step at a time, and never during a wait for the ledger, so that a running gateway
 * and the command line can share it.
 */
final class FileJournal {

    /** The file lock keeps out other processes, but not other threads. */
    private static final ReentrantLock THREADS = new ReentrantLock(true);

    /** The journals that this process has opened. On a disk that is unmounted, their lock files are missing too. */
    private static final Set<Path> OPENED = ConcurrentHashMap.newKeySet();

    private final PaymentJournal journal;

    record DecidedFile(Hash digest, List<PaymentDecision> decisions) implements Encodable {
        /** Stands for a file of which only the ledger knows. No file has its digest. */
        static final DecidedFile FORGOTTEN = new DecidedFile(Hash.ZERO, List.of());

        static DecidedFile read(LayoutReader in) {
            return new DecidedFile(Hash.read(in), in.each(in.i32(), PaymentDecision::read));
        }

        List<Transaction> transactions() {
            return decisions.stream()
                    .filter(PaymentDecision.Signed.class::isInstance)
                    .map(signed -> ((PaymentDecision.Signed) signed).transaction())
                    .toList();
        }

        @Override
        public void write(LayoutWriter out) {
            out.put(digest).i32(decisions.size()).each(decisions);
        }
    }

    /** The last transaction that was signed for a payment, and the message id of the file that asked for it. */
    record EarlierSigning(String messageId, Transaction transaction) implements Encodable {
        static EarlierSigning read(LayoutReader in) {
            return new EarlierSigning(
                    new String(in.sized(), StandardCharsets.UTF_8), Transaction.parse(Bytes.wrap(in.sized())));
        }

        @Override
        public void write(LayoutWriter out) {
            out.text(messageId).sized(transaction.bytes().array());
        }
    }

    private FileJournal(PaymentJournal journal) {
        this.journal = journal;
    }

    /**
     * Runs the step with exclusive use of the journal. The lock file lies beside the journal, and is empty until the
     * journal first exists.
     */
    static <T> T exclusively(Path folder, Genesis genesis, NeverPaidFile neverPaid, Function<FileJournal, T> step) {
        Path lockFile = folder.resolveSibling(folder.getFileName() + ".lock");
        Path parent = folder.toAbsolutePath().getParent();
        THREADS.lock();
        try {
            if (OPENED.contains(folder)) {
                requireJournal(folder);
            }
            Files.createDirectories(
                    parent, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            try (var lock = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = lock.lock()) {
                if (lock.size() > 0 || OPENED.contains(folder)) {
                    requireJournal(folder);
                }
                DataFolder.awaitRelease(folder);
                try (PaymentJournal journal = PaymentJournal.open(
                        folder,
                        genesis,
                        lock.size() == 0 && !neverPaid.vouchesFor(NeverPaidFile.Use.JOURNAL_OF_FILES),
                        new JournalPlace(neverPaid.dir(), "files"))) {
                    if (lock.size() == 0) {
                        neverPaid.spendOn(NeverPaidFile.Use.JOURNAL_OF_FILES);
                        lock.write(ByteBuffer.wrap(new byte[] {'\n'}));
                        lock.force(true);
                        Folders.sync(lockFile.resolveSibling("."));
                        Folders.sync(lockFile.resolveSibling(".."));
                    }
                    OPENED.add(folder);
                    return step.apply(new FileJournal(journal));
                }
            }
        } catch (SetupException e) {
            // A command takes a SetupException to mean that nothing was sent, which a later step cannot promise.
            throw new DiskFailedException(String.valueOf(e.getMessage()), e);
        } catch (IOException e) {
            throw new DiskFailedException("cannot use " + lockFile + ": " + e, e);
        } finally {
            THREADS.unlock();
        }
    }

    PaymentJournal journal() {
        return journal;
    }

    IbanHolders holders() {
        return new IbanHolders(journal);
    }

    /** Returns the decision on this file, or on another that has its message id. */
    Optional<DecidedFile> file(PaymentInitiation file, PaymentFingerprints fingerprints) {
        return journal.note(recoveredKey(file), DecidedFile::read)
                .or(() -> journal.note(fileKey(file.messageId()), DecidedFile::read)
                        .filter(decided -> stands(decided, file, fingerprints)));
    }

    /**
     * Another copy of the journal may have paid the file, unless this decision on it has reached the ledger, where that
     * copy would have found it. So any other decision rejects the file only once the ledger has been read, and shows no
     * such payment. What has no outcome yet is still sent meanwhile.
     */
    private boolean stands(DecidedFile decided, PaymentInitiation file, PaymentFingerprints fingerprints) {
        List<Transaction> own = file.hasDigest(decided.digest()) ? decided.transactions() : List.of();
        if (own.stream().flatMap(signed -> answer(signed).stream()).anyMatch(Answer.Saved.class::isInstance)) {
            return true;
        }
        return journal.memory().isRecovering()
                ? own.stream().map(this::answer).anyMatch(Optional::isEmpty)
                : !FileTraces.of(file, fingerprints, journal.memory()).showPaymentsBeside(decided.transactions());
    }

    Optional<EarlierSigning> payment(long debtor, String endToEndId) {
        return journal.note(paymentKey(debtor, endToEndId), EarlierSigning::read);
    }

    /** Finds a payment by its debtor's IBAN, which may since have been given to another account, or to none. */
    Optional<EarlierSigning> paymentByIban(CreditTransfer asked) {
        return ibanKey(asked).flatMap(key -> journal.note(key, EarlierSigning::read));
    }

    Optional<Answer> answer(Transaction transaction) {
        return journal.answer(transaction.key());
    }

    /**
     * The file and all its signed payments are synced together, or none of them is. The ledger cannot prove that a file is
     * the forgotten one, so none of those takes the message id. A payment, whether new or a repeat, is noted under all the
     * names that its debtor has now, but never in the place of a signing that has paid or still may.
     */
    DecidedFile decide(PaymentInitiation file, List<PaymentDecision> decisions, FileTraces traces, IbanTable ibans) {
        var decided = new DecidedFile(file.digest(), decisions);
        var notes = new HashMap<String, Encodable>();
        notes.put(traces.usedId() ? recoveredKey(file) : fileKey(file.messageId()), decided);
        for (int place = 0; place < decisions.size(); place++) {
            CreditTransfer asked = file.transfers().get(place);
            Optional<EarlierSigning> paying = decisions.get(place) instanceof PaymentDecision.Signed(Transaction signed)
                    ? Optional.of(new EarlierSigning(file.messageId(), signed))
                    : ibans.numberOf(asked.debtor())
                            .flatMap(debtor -> payment(debtor, asked.endToEndId()))
                            .filter(this::mayPay);
            paying.ifPresent(signing -> keysOf(signing.transaction().key().origin(), asked.endToEndId(), ibans)
                    .filter(key -> journal.note(key, EarlierSigning::read)
                            .filter(this::mayPay)
                            .isEmpty())
                    .forEach(key -> notes.put(key, signing)));
        }
        journal.writeNotes(notes);
        return decided;
    }

    /** Whether the signing has paid, or still may. */
    boolean mayPay(EarlierSigning signing) {
        return answer(signing.transaction())
                .filter(answer -> answer instanceof Answer.Refused || answer instanceof Answer.Expired)
                .isEmpty();
    }

    /** Stores the answers that are final, and returns all of them. */
    List<Answer> remember(List<Answer> answers) {
        journal.remember(answers);
        return answers;
    }

    private static void requireJournal(Path folder) {
        if (!PaymentJournal.exists(folder)) {
            throw new DiskFailedException(
                    "the journal %s is missing, so a file could be paid twice. See 'A lost journal' in docs/bank-files.md"
                            .formatted(folder));
        }
    }

    private static String fileKey(String messageId) {
        return "file/" + messageId;
    }

    private static String recoveredKey(PaymentInitiation file) {
        return "recovered/" + HexFormat.of().formatHex(file.oldDigest().encode()) + "/" + file.messageId();
    }

    private static Optional<String> ibanKey(CreditTransfer asked) {
        return Optional.of(asked.debtor())
                .filter(debtor -> debtor.scheme() == AccountName.Scheme.IBAN)
                .map(debtor -> ibanKey(debtor.id(), asked.endToEndId()));
    }

    private static String ibanKey(String iban, String endToEndId) {
        return "iban/" + iban.toUpperCase(Locale.ROOT) + "/" + endToEndId;
    }

    private static Stream<String> keysOf(long debtor, String endToEndId, IbanTable ibans) {
        return Stream.concat(
                Stream.of(paymentKey(debtor, endToEndId)),
                ibans.ibansOf(debtor).stream().map(iban -> ibanKey(iban, endToEndId)));
    }

    private static String paymentKey(long debtor, String endToEndId) {
        return "payment/" + debtor + "/" + endToEndId;
    }
}
