package granary.backoffice.files;

import granary.backoffice.files.FileRecord.Declined;
import granary.backoffice.files.FileStanding.Open;
import granary.backoffice.files.FileStanding.Refused;
import granary.backoffice.files.FileStanding.Unused;
import granary.backoffice.iso20022.AccountName;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.backoffice.iso20022.PaymentStatus;
import granary.backoffice.iso20022.Rejection;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.backoffice.iso20022.StatusReport;
import granary.client.GranaryClient;
import granary.client.interbank.RouteTable;
import granary.client.keys.Attempt;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.PaymentKeys;
import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.codec.MalformedException;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.TransactionBody;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Pays ISO 20022 {@code pain.001} files for one sender, each payment at most once. Its methods block, and throw a
 * {@link TradeException} if what had to be known before signing was not proven in time. The same file may always be sent
 * again.
 *
 * @param timeLeft supplies what is left of the time for the whole request
 */
public record FilePayer(
        FileLog log,
        GranaryClient client,
        Wallet wallet,
        IbanTable ibans,
        RouteTable routes,
        Mandate mandate,
        Clock clock,
        Supplier<Duration> timeLeft) {
    /** The payments of a file that are signed and awaited together. Only their statuses outlast that. */
    public static final int AT_ONCE = 10_000;

    /** Opens the file unless that has been done, and decides whatever of it is undecided. */
    public StatusReport pay(PaymentInitiation file) {
        debtorsOf(file.transfers()).forEach(mandate::requireDebtor);
        var counted = new HashSet<CreditTransfer>();
        KeyView view = file.encodingDoubt().isPresent()
                ? log.keys().viewNow(timeLeft)
                : log.keys().view(timeLeft);
        FileStanding standing = standing(view, file);
        if (standing instanceof Unused) {
            standing =
                    file.miscount().map(miscount -> refuse(file, miscount)).orElseGet(() -> open(file, view, counted));
        }
        return switch (standing) {
            case Refused(Rejection rejection, long height) -> StatusReport.rejecting(file, rejection, height);
            case Open open -> decide(file, open, counted);
            case Unused _ ->
                StatusReport.of(file, Collections.nCopies(file.transfers().size(), new PaymentStatus.Pending()), 0);
        };
    }

    /** Reports what has been decided of a file, and what would be if it is new. It signs nothing. */
    public StatusReport check(PaymentInitiation file) {
        debtorsOf(file.transfers()).forEach(mandate::requireDebtor);
        KeyView view = log.keys().viewNow(timeLeft);
        FileStanding standing = standing(view, file);
        Optional<Rejection> rejection = switch (standing) {
            case Refused refused -> Optional.of(refused.rejection());
            case Open _ -> Optional.empty();
            case Unused _ -> file.miscount();
        };
        if (rejection.isPresent()) {
            return StatusReport.rejecting(file, rejection.get(), view.height());
        }
        Optional<Declined> twin = standing instanceof Unused ? twinIn(file) : Optional.empty();
        if (twin.isPresent()) {
            var forecast = new PaymentStatus.Unacceptable(FileStanding.rejection(twin.get(), file));
            return StatusReport.of(file, Collections.nCopies(file.transfers().size(), forecast), view.height());
        }
        Open open = standing instanceof Open known
                ? known
                : Open.asListed(FileStanding.keyOf(file, log.names()), file, Optional.empty());
        // What a file that is under way would reject now, another payer may be paying.
        boolean isUnderWay = standing instanceof Open && open.forgotten().isEmpty();
        List<PaymentStatus> undecided = isUnderWay
                ? Collections.nCopies(file.transfers().size(), new PaymentStatus.Pending())
                : foreseen(file, new PaymentPlan(this, view, file.transfers(), open.forgotten()));
        return report(file, recorded(view, open, file), undecided, view.height());
    }

    /** Returns this payer with only so much time. */
    FilePayer within(Duration time) {
        Supplier<Duration> left = PaymentKeys.within(time);
        return new FilePayer(log, client, wallet, ibans, routes, mandate, clock, left);
    }

    private FileStanding standing(KeyView view, PaymentInitiation file) {
        FileStanding standing = FileStanding.in(view, log, file, timeLeft);
        if (standing instanceof Unused && file.encodingDoubt().isPresent()) {
            throw new MalformedException(file.encodingDoubt().get());
        }
        if (standing instanceof Refused refused
                && refused.rejection().code().equals(Reason.DUPLICATE_MESSAGE_ID.code())) {
            var proofs = ProofBundle.from(log.keys().claimant().genesis(), client, timeLeft);
            return UndatedFile.reordered(
                            view,
                            log,
                            file,
                            ibans,
                            new TransferCheck(proofs, Map.of(), wallet, ibans, view.timeMillis()))
                    .map(FileStanding.class::cast)
                    .orElse(standing);
        }
        return standing;
    }

    /**
     * The file's own bytes prove that it never pays, so its message id stays free for a corrected one. But that one may
     * have come first, and has the same digest.
     */
    private FileStanding refuse(PaymentInitiation file, Rejection miscount) {
        KeyView view = log.keys().viewNow(timeLeft);
        FileStanding standing = standing(view, file);
        return standing instanceof Unused ? new Refused(miscount, view.height()) : standing;
    }

    /** Leaves the file unused, as far as is known, if the time runs out. */
    private FileStanding open(PaymentInitiation file, KeyView view, Set<CreditTransfer> counted) {
        Optional<Declined> twin = twinIn(file);
        PaymentKey key = FileStanding.keyOf(file, log.names());
        if (twin.isEmpty()) {
            new PaymentPlan(this, view, file.transfers(), Optional.empty()).spend(counted);
            if (!new FileOrder(log, key, file).write(mandate, timeLeft)) {
                return new Unused();
            }
        }
        List<KeyAnswer> answers = log.keys().use(List.of(key), timeLeft, attempt -> {
            mandate.requireInForce();
            return attempt.signNotes(List.of(opening(attempt, file, twin)));
        });
        if (!(answers.getFirst() instanceof KeyAnswer.Used used)) {
            return new Unused();
        }
        return used.use().keys().contains(log.names().meaning(file))
                ? Open.asListed(key, file, Optional.empty())
                : standing(log.keys().viewNow(timeLeft), file);
    }

    private TransactionBody opening(Attempt attempt, PaymentInitiation file, Optional<Declined> twin) {
        PaymentKey message = log.names().message(file.messageId());
        Optional<Declined> declined =
                attempt.view().find(message).map(FileStanding::takenBy).or(() -> twin);
        FileRecord record = declined.isPresent()
                ? declined.get()
                : FileRecord.Opened.of(
                        file.transfers().size(), lacksADebtorOf(file) ? List.of() : debtorsOf(file.transfers()));
        return attempt.note(
                0,
                log.names().content(file.digest()),
                declined.isPresent() ? List.of() : List.of(message, log.names().meaning(file)),
                record.toNote());
    }

    /**
     * A rejection that uses no guard would call a payment unpaid that another gateway has just reported as paid. So the
     * view must be as late as this request.
     */
    private StatusReport decide(PaymentInitiation file, Open open, Set<CreditTransfer> counted) {
        List<Optional<KeyUse>> uses = recorded(log.keys().view(timeLeft), open, file);
        List<Integer> undecided = IntStream.range(0, uses.size())
                .filter(position -> uses.get(position).isEmpty())
                .boxed()
                .toList();
        if (!undecided.isEmpty()) {
            KeyView view = log.keys().viewNow(timeLeft);
            // A ceiling is on all that is left of the file, and must stop it before its first part.
            if (undecided.size() > AT_ONCE && counted.isEmpty()) {
                new PaymentPlan(
                                this,
                                view,
                                undecided.stream().map(file.transfers()::get).toList(),
                                open.forgotten())
                        .spend(counted);
            }
        }
        var payments = new UndecidedPayments(file, open, counted, uses);
        payments.decide(this, undecided);
        return report(file, uses, payments.pending(), 0);
    }

    /** What an old journal has as unpaid, another copy of it may have paid. */
    private List<Optional<KeyUse>> recorded(KeyView view, Open open, PaymentInitiation file) {
        var uses = new ArrayList<Optional<KeyUse>>();
        for (int position = 0; position < file.transfers().size(); position++) {
            CreditTransfer asked = file.transfers().get(position);
            uses.add(
                    open.forgotten()
                                    .filter(forgotten -> forgotten.hasPaid(asked))
                                    .isPresent()
                            ? view.find(log.names().item(open.key(), position))
                            : log.item(view, open.key(), open.positions().get(position)));
        }
        return uses;
    }

    private StatusReport report(
            PaymentInitiation file, List<Optional<KeyUse>> uses, List<PaymentStatus> undecided, long floor) {
        List<PaymentStatus> statuses = IntStream.range(0, uses.size())
                .mapToObj(position -> uses.get(position)
                        .map(use -> LedgerStatuses.of(
                                FileRecord.of(use), Optional.of(file.transfers().get(position))))
                        .orElse(undecided.get(position)))
                .toList();
        // The table of IBANs may have changed since these were signed.
        statuses.forEach(status -> status.transaction().ifPresent(signed -> mandate.requireDebtor(signed.origin())));
        return StatusReport.of(
                file,
                statuses,
                uses.stream()
                        .flatMap(Optional::stream)
                        .mapToLong(KeyUse::height)
                        .reduce(floor, Math::max));
    }

    private static List<PaymentStatus> foreseen(PaymentInitiation file, PaymentPlan plan) {
        return IntStream.range(0, plan.steps().size())
                .mapToObj(position ->
                        foreseen(plan.steps().get(position), file.transfers().get(position)))
                .toList();
    }

    /** What the log has stays true, but a payer's own objection binds nobody until it has been noted. */
    static PaymentStatus foreseen(PaymentPlan.Step step, CreditTransfer payment) {
        Optional<CreditTransfer> asked = Optional.of(payment);
        return switch (step) {
            case PaymentPlan.Pay _ -> new PaymentStatus.Acceptable();
            case PaymentPlan.Wait _ ->
                new PaymentStatus.Unacceptable(RejectionTexts.of(new Declined(Reason.SETTLEMENT_FAILED), asked));
            case PaymentPlan.Leave(Declined lack) -> new PaymentStatus.Unacceptable(RejectionTexts.of(lack, asked));
            case PaymentPlan.Write write ->
                write.record() instanceof Declined declined
                        ? new PaymentStatus.Unacceptable(RejectionTexts.of(declined, asked))
                        : LedgerStatuses.of(write.record(), asked);
        };
    }

    private Optional<Declined> twinIn(PaymentInitiation file) {
        var seen = new HashSet<List<Object>>();
        for (int position = 0; position < file.transfers().size(); position++) {
            CreditTransfer asked = file.transfers().get(position);
            Optional<Long> debtor = ibans.numberOf(asked.debtor());
            if (asked.reference().hasUsableId()
                    && debtor.isPresent()
                    && !seen.add(List.of(debtor.get(), asked.endToEndId()))) {
                return Optional.of(new Declined(Reason.DUPLICATE_END_TO_END_ID, Integer.toString(position)));
            }
        }
        return Optional.empty();
    }

    /** An IBAN that this folder lacks may be any account's in another, or later. */
    private boolean lacksADebtorOf(PaymentInitiation file) {
        return file.transfers().stream()
                .map(CreditTransfer::debtor)
                .anyMatch(debtor -> debtor.scheme() == AccountName.Scheme.IBAN
                        && ibans.numberOf(debtor).isEmpty());
    }

    List<Long> debtorsOf(List<CreditTransfer> payments) {
        return payments.stream()
                .map(CreditTransfer::debtor)
                .distinct()
                .flatMap(debtor -> ibans.numberOf(debtor).stream())
                .toList();
    }
}
