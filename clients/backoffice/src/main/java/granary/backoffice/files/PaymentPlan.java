package granary.backoffice.files;

import granary.backoffice.files.FileKeys.Likeness;
import granary.backoffice.files.FileRecord.Declined;
import granary.backoffice.files.TransferCheck.Payable;
import granary.backoffice.files.TransferCheck.Unpayable;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.client.AccountFinder;
import granary.client.interbank.ParExchange;
import granary.client.interbank.PaymentRouter;
import granary.client.interbank.Route;
import granary.client.interbank.RouteGateway;
import granary.client.keys.Attempt;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.register.Account;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What is to be signed for some of a file's payments, as of one view: a transfer or a note for each. It binds nobody,
 * since whatever first uses a payment's key decides it.
 */
final class PaymentPlan {
    private static final Duration PAUSE = Duration.ofMillis(200);

    sealed interface Step {}

    record Pay(CreditTransfer asked, Payable payable, Optional<Route> route, List<PaymentKey> guards) implements Step {
        Optional<URI> owner() {
            return route.flatMap(Route::gateway).map(RouteGateway::url);
        }
    }

    record Write(FileRecord record, Fingerprint fingerprint, List<PaymentKey> guards) implements Step {
        Write(FileRecord record) {
            this(record, KeyedNote.NO_CONTENT, List.of());
        }
    }

    /** This folder lacks an IBAN, a key or a route that another may have, or a route's owner declines, so the payment stays undecided. */
    record Leave(Declined lack) implements Step {}

    /** Its route can carry it, but not beside the payments before it, of which the ledger may refuse some. */
    record Wait(Pay pay) implements Step {}

    private record Unsigned(int index, Pay pay, TransactionBody body) {}

    private final FilePayer payer;
    private final KeyView view;
    private final FileKeys names;
    private final ProofBundle proofs;
    private final TransferCheck check;
    private final PaymentRouter router;
    private final List<Step> steps;

    /** The guards of the payments that the plan takes to be unpaid. */
    private final List<PaymentKey> unpaid = new ArrayList<>();

    /** Reads the accounts, so it waits for the ledger. */
    PaymentPlan(FilePayer payer, KeyView view, List<CreditTransfer> payments, Optional<ForgottenFile> forgotten) {
        this.payer = payer;
        this.view = view;
        names = payer.log().names();
        proofs = ProofBundle.from(genesis(), payer.client(), payer.timeLeft());
        List<Long> numbers = payer.debtorsOf(payments);
        Map<Long, Account> found = accounts(numbers, "debtors");
        var debtors = new HashMap<Long, Optional<Account>>();
        numbers.forEach(number -> debtors.put(number, Optional.ofNullable(found.get(number))));
        check = new TransferCheck(proofs, debtors, payer.wallet(), payer.ibans(), awaitDates(payer, view, payments));
        router = new PaymentRouter(payer.routes(), proofs, payer.wallet());
        steps = routed(payments.stream()
                .map(asked -> {
                    Step step = stepFor(asked);
                    return forgotten
                            .map(file -> file.overrule(asked, step, check))
                            .orElse(step);
                })
                .toList());
    }

    /**
     * Returns a plan whose rejections are true. The accounts are read after the view, so they may show what another
     * file has paid since, such as a route that this very payment has drained. The plan is then made again.
     */
    static PaymentPlan toSign(
            FilePayer payer, KeyView view, List<CreditTransfer> payments, Optional<ForgottenFile> forgotten) {
        var plan = new PaymentPlan(payer, view, payments, forgotten);
        while (plan.steps.stream().anyMatch(step -> step instanceof Write write && write.record instanceof Declined)) {
            KeyView later = payer.log().keys().view(payer.timeLeft());
            if (plan.unpaid.stream().allMatch(guard -> later.find(guard).isEmpty())) {
                break;
            }
            plan = new PaymentPlan(payer, later, payments, forgotten);
        }
        return plan;
    }

    /** Returns the ledger's time, which decides what is due. It lags, so this waits for what the payer's clock calls due. */
    private static long awaitDates(FilePayer payer, KeyView view, List<CreditTransfer> payments) {
        long ownMillis = payer.clock().millis();
        long ledgerMillis = view.timeMillis();
        for (CreditTransfer asked : payments) {
            while (!asked.date().hasComeBy(ledgerMillis) && asked.date().hasComeBy(ownMillis)) {
                if (payer.timeLeft().get().compareTo(PAUSE) <= 0) {
                    throw new TradeException(
                            TradeException.Reason.UNANSWERED,
                            "ReqdExctnDt has come by this machine's clock, but not yet by the ledger's");
                }
                LockSupport.parkNanos(PAUSE.toNanos());
                ledgerMillis = payer.log().keys().viewNow(payer.timeLeft()).timeMillis();
            }
        }
        return ledgerMillis;
    }

    List<Step> steps() {
        return steps;
    }

    /** Counts the transfers against the mandate, but for those that an earlier plan has counted, and adds them to those. */
    void spend(Set<CreditTransfer> counted) {
        steps.stream().flatMap(step -> payOf(step).stream()).forEach(pay -> {
            if (counted.add(pay.asked)) {
                payer.mandate().spend(pay.payable.transfer().from(), pay.payable.asset(), pay.asked.amount());
            }
        });
    }

    private static Optional<Pay> payOf(Step step) {
        return (step instanceof Wait waiting ? waiting.pay : step) instanceof Pay pay
                ? Optional.of(pay)
                : Optional.empty();
    }

    /**
     * The plan must be of the attempt's view and of its open keys, in their order. It may wait for one route's owner.
     *
     * @param owner the only one that is asked, so that one who is slow or away holds up no other payment
     * @param left is told the index of each key that stays unused, and why
     * @param putOff is told the index of each that stays unused because it needs another owner
     */
    List<Transaction> sign(
            Attempt attempt, Optional<URI> owner, BiConsumer<Integer, Leave> left, BiConsumer<Integer, URI> putOff) {
        BiConsumer<Integer, Leave> leave = left.andThen((index, _) -> attempt.leave(index));
        Predicate<TransactionBody> lot = router.newLot();
        var transfers = new ArrayList<Unsigned>();
        var notes = new ArrayList<TransactionBody>();
        for (int place = 0; place < steps.size(); place++) {
            int index = attempt.open().get(place);
            Optional<URI> needed = payOf(steps.get(place)).flatMap(Pay::owner);
            if (needed.isPresent() && !needed.equals(owner)) {
                putOff.accept(index, needed.get());
                attempt.leave(index);
                continue;
            }
            switch (steps.get(place)) {
                case Write(FileRecord record, Fingerprint fingerprint, List<PaymentKey> guards) ->
                    notes.add(attempt.note(index, fingerprint, guards, record.toNote()));
                case Leave lack -> leave.accept(index, lack);
                case Wait _ -> attempt.defer(index);
                case Pay pay -> {
                    TransactionBody body = body(pay, attempt, index);
                    if (lot.test(body)) {
                        transfers.add(new Unsigned(index, pay, body));
                    } else {
                        attempt.defer(index);
                    }
                }
            }
        }
        var signed = new ArrayList<>(signUnlessDeclined(transfers, leave));
        signed.addAll(attempt.signNotes(notes));
        payer.mandate().signed(signed.stream().map(Transaction::key).toList());
        return signed;
    }

    /**
     * An owner declines all that it is shown together, though its reason may be one debtor. Its refusal decides nothing,
     * since another folder may have the route that has replaced this one.
     */
    private List<Transaction> signUnlessDeclined(List<Unsigned> transfers, BiConsumer<Integer, Leave> leave) {
        try {
            return signAll(transfers);
        } catch (TradeException declined) {
            if (declined.reason() != TradeException.Reason.NO_ROUTE) {
                throw declined;
            }
            Collection<List<Unsigned>> groups = transfers.stream()
                    .collect(
                            Collectors.groupingBy(one -> one.pay.route.map(route -> List.of(route, one.body.origin()))))
                    .values();
            if (groups.size() > 1) {
                return groups.stream()
                        .flatMap(group -> signUnlessDeclined(group, leave).stream())
                        .toList();
            }
            String why =
                    String.valueOf(declined.getMessage()).replaceFirst("^the route's gateway at \\S+", "its gateway");
            transfers.forEach(one -> leave.accept(one.index, new Leave(new Declined(Reason.SETTLEMENT_FAILED, why))));
            return List.of();
        }
    }

    private List<Transaction> signAll(List<Unsigned> transfers) {
        var signersOf = new HashMap<Long, List<Signer>>();
        transfers.forEach(one -> signersOf.put(one.body.origin(), one.pay.payable.signers()));
        List<TransactionBody> bodies = transfers.stream().map(Unsigned::body).toList();
        router.ownersOf(bodies).forEach(owner -> payer.mandate().waitFor(owner.url()));
        return router.sign(bodies, body -> Objects.requireNonNull(signersOf.get(body.origin())), payer.timeLeft());
    }

    private TransactionBody body(Pay pay, Attempt attempt, int index) {
        Payable payable = pay.payable;
        var direct = new TransactionBody(
                TransactionBody.networkTag(genesis()),
                attempt.newId(),
                payable.transfer().from(),
                payable.signers().stream().map(Signer::publicKey).toList(),
                List.of(payable.transfer()),
                pay.asked.reference().forLedger(),
                Bytes.EMPTY);
        return pay.route
                .map(route -> router.through(route, direct))
                .orElse(direct)
                .withClaim(payer.mandate()
                        .charge(
                                attempt.claim(
                                        index, names.payment(payable.transfer(), pay.asked), pay.guards, Bytes.EMPTY),
                                payable.asset(),
                                payable.amount(),
                                direct.id()));
    }

    /**
     * A repeat is named as one whatever else is wrong with it, since any other reason would say that it is unpaid. Its
     * note uses the guards that are still free, since an IBAN that the debtor has got since may move on.
     */
    private Step stepFor(CreditTransfer asked) {
        TransferCheck.Result checked = check.check(asked);
        CreditTransfer asOnceRead = asked.between(asked.debtor().withoutScheme(), asked.creditor());
        List<PaymentKey> keys = names.guards(asOnceRead, payer.ibans());
        Guards guards = Guards.in(
                view,
                keys,
                payer.log()
                        .forgotten()
                        .map(old -> old.byName(asked.debtor().inOldIds(), asked.endToEndId()))
                        .orElse(List.of()));
        if (guards.taken().isPresent()) {
            KeyUse taken = guards.taken().get();
            Function<FileRecord.Ran, Likeness> likeness = paid -> check.check(asOnceRead)
                    .meant()
                    .map(transfer -> names.compare(transfer, asked, taken.fingerprint(), paid.timeMillis()))
                    .orElse(Likeness.UNCLEAR);
            FileRecord record = Guards.echo(taken, likeness);
            record.payment()
                    .ifPresent(paid ->
                            payer.mandate().requireDebtor(paid.transaction().origin()));
            return new Write(record, taken.fingerprint(), guards.free());
        }
        unpaid.addAll(keys);
        return switch (checked) {
            case Unpayable unpayable ->
                unpayable.isLocal() ? new Leave(unpayable.declined()) : new Write(unpayable.declined());
            case Payable payable
            when keys.size() > Guards.MAX ->
                throw new TradeException(
                        TradeException.Reason.TOO_LARGE,
                        "%s gives account %d more than %d IBANs, which is the most that a debtor may have"
                                .formatted(IbanTable.FILE, payable.transfer().from(), Guards.MAX - 1));
            case Payable payable
            when mayBeForgotten(asked, payable.transfer()) ->
                new Write(new Declined(
                        Reason.DUPLICATE_END_TO_END_ID,
                        "0.2.0 lost which IBANs its debtor had. If this one is new, give it a new id"));
            case Payable payable -> new Pay(asked, payable, Optional.empty(), keys);
        };
    }

    /** Whether version 0.2 paid this id and amount from an account that may then have had one of the debtor's IBANs. */
    private boolean mayBeForgotten(CreditTransfer asked, Transfer transfer) {
        return !payer.ibans().ibansOf(transfer.from()).isEmpty()
                && payer.log()
                        .forgotten()
                        .flatMap(old -> view.find(old.ofAnyDebtor(asked.endToEndId(), transfer.amount())))
                        .isPresent();
    }

    /** Repeats have been rejected first, or a payment that was paid could be reported as too large for its route. */
    private List<Step> routed(List<Step> direct) {
        var creditors = new ArrayList<Long>();
        for (Step step : direct) {
            if (step instanceof Pay pay) {
                creditors.add(pay.payable.transfer().to());
            }
        }
        Map<Long, Account> accounts = accounts(creditors, "creditors");
        return direct.stream()
                .map(step -> step instanceof Pay pay ? routed(pay, accounts) : step)
                .toList();
    }

    private Step routed(Pay pay, Map<Long, Account> creditors) {
        Account creditor = creditors.get(pay.payable.transfer().to());
        if (creditor == null || creditor.asset().equals(pay.payable.asset())) {
            return pay;
        }
        boolean fitsAlone = false;
        try {
            Transfer transfer = pay.payable.transfer();
            Optional<Route> route = router.find(transfer, pay.payable.asset(), creditor.asset());
            if (route.isPresent()) {
                fitsAlone =
                        transfer.amount() <= proofs.account(route.get().out()).balance();
                router.reserve(transfer, route.get());
            }
            return route.isEmpty() && ParExchange.holds(pay.payable.asset(), creditor.asset(), proofs)
                    ? new Leave(new Declined(Reason.INVALID_CREDITOR_ACCOUNT_CURRENCY))
                    : new Pay(pay.asked, pay.payable, route, pay.guards);
        } catch (TradeException obstacle) {
            if (obstacle.reason() == TradeException.Reason.UNANSWERED) {
                throw obstacle;
            }
            if (fitsAlone) {
                return new Wait(pay);
            }
            // A note has room only for the first sentence, without the route's name.
            String why = String.valueOf(obstacle.getMessage())
                    .replaceFirst("^the route from \\S+ to \\S+", "it")
                    .replaceFirst("\\. .*", "");
            var declined = new Declined(Reason.SETTLEMENT_FAILED, why);
            return obstacle.isLocal() ? new Leave(declined) : new Write(declined);
        }
    }

    private Map<Long, Account> accounts(List<Long> numbers, String whose) {
        try {
            return new AccountFinder(payer.client()).find(numbers, payer.timeLeft());
        } catch (CompletionException _) {
            throw new TradeException(
                    TradeException.Reason.UNANSWERED, "no executor proved the " + whose + "' accounts in time");
        }
    }

    private Genesis genesis() {
        return payer.log().keys().claimant().genesis();
    }
}
