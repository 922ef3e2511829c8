package granary.backoffice.files;

import granary.backoffice.files.FileJournal.DecidedFile;
import granary.backoffice.files.FileJournal.EarlierSigning;
import granary.backoffice.files.TransferCheck.Payable;
import granary.backoffice.files.TransferCheck.Unpayable;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.backoffice.iso20022.PaymentStatus;
import granary.backoffice.iso20022.Rejection;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.backoffice.iso20022.StatusReport;
import granary.client.AccountFinder;
import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.interbank.PaymentRouter;
import granary.client.interbank.Route;
import granary.client.interbank.RouteTable;
import granary.client.journal.JournalMemory;
import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.time.Clock;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Pays ISO 20022 {@code pain.001} files for one sender, each payment at most once. Its methods block, and throw a
 * {@link TradeException} if the ledger did not prove in time what had to be known before signing. The message id is
 * then unused, and the same file may be sent again.
 *
 * @param journal the folder of the journal of files
 * @param timeLeft supplies the timeout before each wait for the ledger
 */
public record FilePayer(
        Genesis genesis,
        GranaryClient client,
        Wallet wallet,
        IbanTable ibans,
        RouteTable routes,
        FileJournalFolder journal,
        Mandate mandate,
        Clock clock,
        Supplier<Duration> timeLeft) {
    /** Decides the file unless that has been done, and sends whatever of it has no outcome yet. */
    public StatusReport pay(PaymentInitiation file) {
        requireDebtors(file);
        Optional<DecidedFile> known = exclusively(record -> {
            record.holders().learn(ibans);
            return decisionIn(record, file);
        });
        return known.flatMap(decided -> reportIfItStands(file, decided, this::send))
                .or(() -> defectOf(file).map(defect -> StatusReport.rejecting(file, defect)))
                .orElseGet(() -> report(file, decide(file), this::send));
    }

    /**
     * Checks a file, but signs, sends and stores nothing. For a file that has been decided, it reports the journal's
     * record, and for a forgotten one the ledger's.
     */
    public StatusReport check(PaymentInitiation file) {
        return decisionOn(file)
                .flatMap(decided -> reportIfItStands(file, decided, this::onRecord))
                .or(() -> defectOf(file).map(defect -> StatusReport.rejecting(file, defect)))
                .orElseGet(() -> foresee(file, checked(file)));
    }

    /**
     * Unless some of this decision has reached the ledger, another copy of the journal may have paid what it rejects. So
     * it rejects nothing during a recovery, and afterwards only if it still stands.
     */
    private Optional<StatusReport> reportIfItStands(
            PaymentInitiation file, DecidedFile decided, Function<List<Transaction>, List<Answer>> answersTo) {
        StatusReport report = report(file, decided, answersTo);
        if (report.count(PaymentStatus.Rejected.class) == 0
                || report.answers().stream().anyMatch(Answer.Saved.class::isInstance)) {
            return Optional.of(report);
        }
        if (exclusively(record -> record.journal().memory().isRecovering())) {
            journal.recovery().catchUp(timeLeft.get());
        }
        return exclusively(record -> {
            record.journal().memory().requireRecovered();
            return decisionIn(record, file).filter(decided::equals).map(_ -> report);
        });
    }

    /** A file that contradicts itself is not stored, so it can be corrected under the same message id. */
    private Optional<Rejection> defectOf(PaymentInitiation file) {
        var seen = new HashSet<List<Object>>();
        return file.miscount()
                .or(() -> file.transfers().stream()
                        .filter(asked -> asked.reference().hasUsableId())
                        .filter(asked -> ibans.numberOf(asked.debtor())
                                .filter(debtor -> !seen.add(List.of(debtor, asked.endToEndId())))
                                .isPresent())
                        .findFirst()
                        .map(again -> Reason.DUPLICATE_END_TO_END_ID.because(
                                "two payments from one account have the EndToEndId " + again.endToEndId())));
    }

    private Optional<DecidedFile> decisionOn(PaymentInitiation file) {
        requireDebtors(file);
        return exclusively(record -> decisionIn(record, file));
    }

    private void requireDebtors(PaymentInitiation file) {
        file.transfers().forEach(asked -> ibans.numberOf(asked.debtor()).ifPresent(mandate::requireDebtor));
    }

    private Optional<DecidedFile> decisionIn(FileJournal record, PaymentInitiation file) {
        return record.file(file, new PaymentFingerprints(journal.recovery().ids()));
    }

    /**
     * Decides the file once the outcomes of all earlier transactions for its payments are known. The journal is not
     * locked while the ledger or a route's owner is asked, so the signatures count only if it then still says the same
     * of every payment. Otherwise nobody has seen them, and they are thrown away. That happens only if another file has
     * had one of these payments signed meanwhile.
     */
    private DecidedFile decide(PaymentInitiation file) {
        List<TransferCheck.Result> results = checked(file);
        var counted = new HashSet<CreditTransfer>();
        while (true) {
            FileRouting routing = routing(results);
            var unresolved = new HashMap<Transaction, TransferCheck.Result>();
            var known = new ArrayList<Precedents>(1);
            Optional<DecidedFile> decided =
                    exclusively(record -> decisionIn(record, file).or(() -> {
                        unresolved.putAll(unresolved(record, file, results));
                        if (unresolved.isEmpty()) {
                            known.add(precedents(record, file, results, routing));
                        }
                        return Optional.empty();
                    }));
            if (decided.isEmpty() && unresolved.isEmpty()) {
                decided = decideNow(file, known.getFirst(), routing, counted);
            }
            if (decided.isPresent()) {
                return decided.get();
            }
            resolve(unresolved.entrySet().stream()
                    .map(earlier -> outcomeOf(earlier.getKey(), earlier.getValue()))
                    .toList());
        }
    }

    private Map<Transaction, TransferCheck.Result> unresolved(
            FileJournal record, PaymentInitiation file, List<TransferCheck.Result> results) {
        var unresolved = new HashMap<Transaction, TransferCheck.Result>();
        for (int place = 0; place < results.size(); place++) {
            TransferCheck.Result result = results.get(place);
            earlier(record, file.transfers().get(place))
                    .map(EarlierSigning::transaction)
                    .filter(signed -> record.answer(signed).isEmpty())
                    .ifPresent(signed -> unresolved.put(signed, result));
        }
        return unresolved;
    }

    /** Returns empty if the precedents have changed while the file was signed. */
    private Optional<DecidedFile> decideNow(
            PaymentInitiation file, Precedents before, FileRouting routing, Set<CreditTransfer> counted) {
        if (before.bodies().traces().areOfAnotherFile()) {
            return decisionOn(file).or(() -> Optional.of(DecidedFile.FORGOTTEN));
        }
        FileSigning signing;
        try {
            signing = FileSigning.of(before, routing, mandate, counted, timeLeft);
        } catch (TradeException obstacle) {
            // Another copy of this file may have paid it meanwhile, and this error would say that it is unpaid.
            return Optional.of(decisionOn(file).orElseThrow(() -> obstacle));
        }
        return exclusively(record -> decisionIn(record, file).or(() -> {
            if (!precedents(record, file, before.checked(), routing).agreeWith(before)) {
                return Optional.empty();
            }
            mandate.signed(signing.keys());
            return Optional.of(
                    record.decide(file, signing.decisions(), before.bodies().traces(), ibans));
        }));
    }

    /** A repeat is named as one whatever else is wrong with it, since any other reason would say that it is unpaid. */
    private Precedents precedents(
            FileJournal record, PaymentInitiation file, List<TransferCheck.Result> results, FileRouting routing) {
        JournalMemory memory = record.journal().memory();
        memory.requireRecovered();
        return new Precedents(
                results,
                IntStream.range(0, results.size())
                        .mapToObj(
                                place -> unlessRepeated(record, file.transfers().get(place), results.get(place)))
                        .toList(),
                new FileBodies(this, memory, record.holders(), file, routing.router()));
    }

    /**
     * An earlier transaction for this same transfer is sent again. If the sender has since corrected the transfer, put it
     * off or asked for what the ledger cannot do, the earlier transaction's outcome is only queried.
     */
    private CompletableFuture<Answer> outcomeOf(Transaction earlier, TransferCheck.Result result) {
        return TransferCheck.isWantedNow(result) && isSameTransfer(earlier, result)
                ? submit(earlier)
                : mandate.lookUp(earlier.key(), client, timeLeft.get());
    }

    private CompletableFuture<Answer> submit(Transaction transaction) {
        mandate.beginSending();
        return client.submit(transaction, timeLeft.get());
    }

    private void resolve(List<CompletableFuture<Answer>> outcomes) {
        if (remember(outcomes).stream().map(LedgerStatuses::of).anyMatch(PaymentStatus.Pending.class::isInstance)) {
            throw new TradeException(
                    TradeException.Reason.UNANSWERED,
                    "an earlier file has payments with these EndToEndIds, and their outcome is not known yet."
                            + " Send this file again: it can take five minutes");
        }
    }

    private List<TransferCheck.Result> checked(PaymentInitiation file) {
        journal.recovery().catchUp(timeLeft.get());
        var check =
                new TransferCheck(ProofBundle.from(genesis, client, timeLeft), wallet, ibans, LocalDateTime.now(clock));
        return file.transfers().stream().map(check::check).toList();
    }

    private FileRouting routing(List<TransferCheck.Result> results) {
        var router = new PaymentRouter(routes, ProofBundle.from(genesis, client, timeLeft), wallet);
        List<Long> creditors = TransferCheck.payables(results).stream()
                .filter(payable -> router.hasRoutesFrom(payable.asset()))
                .map(payable -> payable.transfer().to())
                .toList();
        try {
            return new FileRouting(router, new AccountFinder(client).find(creditors, timeLeft));
        } catch (CompletionException _) {
            throw new TradeException(
                    TradeException.Reason.UNANSWERED, "no executor proved the creditors' accounts in time");
        }
    }

    private StatusReport foresee(PaymentInitiation file, List<TransferCheck.Result> results) {
        FileRouting routing = routing(results);
        Optional<DecidedFile> decided = decisionOn(file);
        if (decided.isPresent()) {
            return report(file, decided.get(), this::onRecord);
        }
        Precedents known = exclusively(record -> precedents(record, file, results, routing));
        if (known.bodies().traces().areOfAnotherFile()) {
            return report(file, DecidedFile.FORGOTTEN, this::onRecord);
        }
        List<CompletableFuture<PaymentStatus>> statuses = known.toPay(routing).stream()
                .map(result -> foreseen(result, known.bodies()))
                .toList();
        return StatusReport.of(
                        file, statuses.stream().map(CompletableFuture::join).toList())
                .restingOn(floor());
    }

    /** A forgotten file would get its old ids, so the ledger already has its outcomes. */
    private CompletableFuture<PaymentStatus> foreseen(TransferCheck.Result result, FileBodies bodies) {
        if (result instanceof Payable payable && bodies.traces().usedId()) {
            TransactionBody body = bodies.of(payable);
            return mandate.lookUp(new TransactionKey(body.origin(), body.id(), body.hash()), client, timeLeft.get())
                    .thenApply(LedgerStatuses::of);
        }
        return CompletableFuture.completedFuture(
                result instanceof Unpayable(Rejection rejection)
                        ? declined(rejection)
                        : new PaymentStatus.Acceptable());
    }

    /** The journal's floor is at or above every payment for which it has rejected another as a repeat. */
    private long floor() {
        return exclusively(record -> record.journal().floor());
    }

    private TransferCheck.Result unlessRepeated(FileJournal record, CreditTransfer asked, TransferCheck.Result result) {
        Optional<EarlierSigning> found = earlier(record, asked);
        if (found.isEmpty()) {
            return result;
        }
        EarlierSigning earlier = found.get();
        Answer answer = record.answer(earlier.transaction()).orElse(null);
        String fate = "%s by the file %s, as transaction %s"
                .formatted(
                        answer == null ? "was signed, and may have been paid," : "was paid",
                        earlier.messageId(),
                        earlier.transaction().key().id());
        TransactionBody body = earlier.transaction().body();
        return TransferCheck.repeat(
                asked,
                result,
                Route.paymentIn(body),
                body.reference(),
                body.id().timeMillis(),
                fate);
    }

    private StatusReport report(
            PaymentInitiation file, DecidedFile decided, Function<List<Transaction>, List<Answer>> answersTo) {
        if (!file.hasDigest(decided.digest())) {
            return StatusReport.rejecting(
                    file,
                    Reason.DUPLICATE_MESSAGE_ID.because(
                            "a file with other payments has used this MsgId, and what became of that one still stands"));
        }
        // The table of IBANs may have changed since these were signed.
        decided.transactions()
                .forEach(signed -> mandate.requireDebtor(signed.key().origin()));
        long floor = decided.decisions().stream().anyMatch(PaymentDecision.Declined.class::isInstance) ? floor() : 0;
        Iterator<Answer> answers = answersTo.apply(decided.transactions()).iterator();
        return StatusReport.of(
                        file,
                        decided.decisions().stream()
                                .map(decision -> decision instanceof PaymentDecision.Declined(Rejection rejection)
                                        ? declined(rejection)
                                        : LedgerStatuses.of(answers.next()))
                                .toList())
                .restingOn(floor);
    }

    private List<Answer> onRecord(List<Transaction> transactions) {
        return exclusively(record -> transactions.stream()
                .map(signed -> record.answer(signed).orElseGet(() -> new Answer.Unknown(signed.key())))
                .toList());
    }

    private List<Answer> send(List<Transaction> transactions) {
        List<Answer> known = onRecord(transactions);
        var sent = new ArrayList<CompletableFuture<Answer>>();
        for (int place = 0; place < known.size(); place++) {
            if (known.get(place) instanceof Answer.Unknown) {
                sent.add(submit(transactions.get(place)));
            }
        }
        Iterator<Answer> fresh = remember(sent).iterator();
        return known.stream()
                .map(answer -> answer instanceof Answer.Unknown ? fresh.next() : answer)
                .toList();
    }

    private List<Answer> remember(List<CompletableFuture<Answer>> outcomes) {
        List<Answer> answers = outcomes.stream().map(CompletableFuture::join).toList();
        return answers.isEmpty() ? answers : exclusively(record -> record.remember(answers));
    }

    private <T> T exclusively(Function<FileJournal, T> step) {
        return FileJournal.exclusively(journal.path(), genesis, journal.neverPaid(), step);
    }

    /** Returns an earlier signing of this payment that has paid it, or still may. */
    private Optional<EarlierSigning> earlier(FileJournal record, CreditTransfer asked) {
        Optional<EarlierSigning> found = Stream.of(
                        ibans.numberOf(asked.debtor()).flatMap(debtor -> record.payment(debtor, asked.endToEndId())),
                        record.paymentByIban(asked))
                .flatMap(Optional::stream)
                .filter(record::mayPay)
                .findFirst();
        found.ifPresent(
                signing -> mandate.requireDebtor(signing.transaction().key().origin()));
        return found;
    }

    private static boolean isSameTransfer(Transaction earlier, TransferCheck.Result result) {
        return TransferCheck.transferIn(result).equals(Optional.of(Route.paymentIn(earlier.body())));
    }

    private static PaymentStatus declined(Rejection rejection) {
        return new PaymentStatus.Rejected(rejection, Optional.empty());
    }
}
