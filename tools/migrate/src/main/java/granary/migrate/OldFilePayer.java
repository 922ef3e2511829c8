package granary.migrate;

import granary.backoffice.files.FileKeys;
import granary.backoffice.files.FileRecord;
import granary.backoffice.files.FileRecord.Declined;
import granary.backoffice.files.FileRecord.Opened;
import granary.backoffice.files.FileRecord.Ran;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.PaymentReference;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.client.interbank.Route;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyedNote;
import granary.client.paidbefore.ForgottenKeys;
import granary.migrate.OldJournal.Remark;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Imports the bank files that a folder's gateway and {@code pay} paid under version 0.2. They shared one journal, with
 * these remarks:
 *
 * <pre>
 * file/MSGID, recovered/DIGEST/MSGID    the digest, and a transaction or a rejection for each payment
 * payment/ACCOUNT/ID, iban/IBAN/ID      the message id, and the last transaction that was signed for the payment
 * holders/IBAN                          every account that the IBAN was seen to name
 * </pre>
 */
public final class OldFilePayer implements OldPayer {
    private static final int PAYMENTS_AT_ONCE = 4096;

    private final Path journalFolder;

    /** The ledger shows a forgotten payment under its debtor's number, which may have had any of these IBANs then. */
    private final Map<Long, Set<String>> ibansEver = new HashMap<>();

    private sealed interface Decision {}

    private record Signed(Transaction transaction) implements Decision {}

    private record Rejected(Reason reason) implements Decision {}

    private record OldFile(Hash digest, List<Decision> decisions) {}

    public OldFilePayer(Path journalFolder, IbanTable ibans) {
        this.journalFolder = journalFolder;
        ibans.accounts().forEach(this::learn);
    }

    @Override
    public KeyLog log() {
        return KeyLog.FILES;
    }

    @Override
    public String idKind() {
        return ForgottenKeys.ID_KIND;
    }

    @Override
    public List<Path> journalsIn(Path dir) {
        return List.of(journalFolder);
    }

    @Override
    public void importJournal(OldJournal journal, LogImport into) {
        var names = new FileKeys(into.secret());
        journal.remarks("holders/")
                .forEach(remark -> decode(remark, in -> in.each(in.i32(), LayoutReader::i64))
                        .forEach(account -> learn(after(1, remark), account)));
        into.write(payments(journal, into, "payment/", (debtor, id) -> names.byNumber(Long.parseLong(debtor), id)));
        into.write(payments(journal, into, "iban/", names::byIban));
        into.write(journal.remarks("file/").flatMap(remark -> file(after(1, remark), remark, journal, into)));
        into.write(journal.remarks("recovered/").flatMap(remark -> file(after(2, remark), remark, journal, into)));
    }

    @Override
    public void importTraces(List<OldTrace> traces, LogImport into) {
        var names = new FileKeys(into.secret());
        var forgotten = new ForgottenKeys(into.secret(), into.ids());
        into.write(traces.stream().flatMap(trace -> notesOf(trace, names, forgotten)));
    }

    /** Anybody can have a copy of an id refused, though not in a way that uses the id. */
    private Stream<KeyedNote> notesOf(OldTrace trace, FileKeys names, ForgottenKeys forgotten) {
        OldOutcome ended = trace.ended();
        var message = note(forgotten.message(trace.key()), KeyedNote.NO_CONTENT, new Opened(0, List.of()));
        if (!ended.settled()) {
            return ended.outcome().filter(outcome -> outcome.usesId()).stream()
                    .flatMap(_ -> Stream.of(
                            note(forgotten.item(trace.key(), false), KeyedNote.NO_CONTENT, ran(ended)), message));
        }
        String reference = trace.entry().map(entry -> entry.reference()).orElse("");
        String id = PaymentReference.inLedger(reference).endToEndId();
        if (trace.payment().isEmpty() || !forgotten.fits(trace.key(), id)) {
            return Stream.empty();
        }
        long debtor = trace.key().origin();
        var keys = new ArrayList<>(List.of(
                names.byNumber(debtor, id), forgotten.byName(trace.key(), id), forgotten.item(trace.key(), true)));
        ibansEver.getOrDefault(debtor, Set.of()).forEach(iban -> keys.add(names.byIban(iban, id)));
        keys.add(forgotten.ofAnyDebtor(id, trace.payment().get().amount()));
        Fingerprint paid = names.oldPayment(trace.payment().get(), reference);
        return Stream.concat(keys.stream().map(key -> note(key, paid, ran(ended))), Stream.of(message));
    }

    /** An end-to-end id whose last transaction did not settle is still free. */
    private static Stream<KeyedNote> payments(
            OldJournal journal, LogImport into, String prefix, BiFunction<String, String, PaymentKey> keyOf) {
        var names = new FileKeys(into.secret());
        return journal.remarks(prefix)
                .gather(Gatherers.windowFixed(PAYMENTS_AT_ONCE))
                .flatMap(remarks -> {
                    List<Transaction> signed = remarks.stream()
                            .map(remark -> decode(remark, OldFilePayer::readSigning))
                            .toList();
                    List<OldOutcome> ended = outcomes(journal, into, signed);
                    return IntStream.range(0, remarks.size())
                            .filter(index -> ended.get(index).settled())
                            .mapToObj(index -> {
                                String[] parts = remarks.get(index).key().split("/", 3);
                                TransactionBody body = signed.get(index).body();
                                return note(
                                        keyOf.apply(parts[1], parts[2]),
                                        names.oldPayment(Route.paymentIn(body), body.reference()),
                                        ran(ended.get(index)));
                            });
                });
    }

    /**
     * Two folders may have used one message id for different files, and each file keeps its statuses.
     */
    private static Stream<KeyedNote> file(String messageId, Remark remark, OldJournal journal, LogImport into) {
        var names = new FileKeys(into.secret());
        OldFile file = decode(remark, in -> new OldFile(Hash.read(in), in.each(in.i32(), OldFilePayer::readDecision)));
        List<Transaction> signed = file.decisions.stream()
                .flatMap(decision -> decision instanceof Signed(Transaction own) ? Stream.of(own) : Stream.empty())
                .toList();
        Iterator<OldOutcome> ended = outcomes(journal, into, signed).iterator();
        Fingerprint content = names.oldContent(file.digest);
        PaymentKey key = names.file(messageId, content);
        var notes = new ArrayList<KeyedNote>();
        for (int position = 0; position < file.decisions.size(); position++) {
            FileRecord record = file.decisions.get(position) instanceof Rejected(Reason reason)
                    ? new Declined(reason)
                    : ran(ended.next());
            PaymentKey item =
                    record.payment().isPresent() ? names.item(key, position) : names.unpaidItem(key, position);
            notes.add(note(item, KeyedNote.NO_CONTENT, record));
        }
        Opened opened = Opened.of(
                file.decisions.size(),
                signed.stream().map(own -> own.key().origin()).toList());
        // A payer that found the file open and an item missing would decide that item anew.
        into.write(notes.stream());
        // One note takes both keys, or the file could be opened anew after it had been reported as unpaid.
        PaymentKey message = names.message(messageId);
        var _ = KeyAnswer.requireUsed(into.keys().use(List.of(key), into.patience(), attempt -> {
            List<PaymentKey> guards = attempt.view().find(message).isEmpty() ? List.of(message) : List.of();
            return attempt.signNotes(List.of(attempt.note(0, content, guards, opened.toNote())));
        }));
        return Stream.of(note(message, content, opened));
    }

    private void learn(String iban, long account) {
        ibansEver.computeIfAbsent(account, _ -> new TreeSet<>()).add(iban);
    }

    private static List<OldOutcome> outcomes(OldJournal journal, LogImport into, List<Transaction> signed) {
        return into.outcomes(journal, signed.stream().map(Transaction::key).toList());
    }

    private static Transaction readSigning(LayoutReader in) {
        var _ = in.sized();
        return Transaction.parse(Bytes.wrap(in.sized()));
    }

    /** A rejection's words are left behind, since every member could read them in a note. */
    private static Decision readDecision(LayoutReader in) {
        if (in.flag()) {
            return new Signed(Transaction.parse(Bytes.wrap(in.sized())));
        }
        var rejected = new Rejected(Reason.ofCode(new String(in.sized(), StandardCharsets.UTF_8)));
        var _ = in.sized();
        return rejected;
    }

    private static Ran ran(OldOutcome ended) {
        return new Ran(ended.transaction(), ended.outcome(), ended.height(), ended.timeMillis());
    }

    private static KeyedNote note(PaymentKey key, Fingerprint fingerprint, FileRecord record) {
        return new KeyedNote(key, fingerprint, record.toNote());
    }

    /** Returns the end of a remark's name, which may itself have slashes. */
    private static String after(int slashes, Remark remark) {
        return remark.key().split("/", slashes + 1)[slashes];
    }

    private static <T> T decode(Remark remark, Function<LayoutReader, T> read) {
        return UnreadableDataException.decodeStored(remark.value().array(), read);
    }
}
