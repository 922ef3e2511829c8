package granary.backoffice.files;

import granary.backoffice.iso20022.AccountName;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.CurrencyCodes;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.Rejection;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.client.interbank.Route;
import granary.client.sign.Wallet;
import granary.client.trade.Amounts;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Validates the payments of an ISO 20022 file, and turns each into a ledger transfer with the keys that can sign it, or
 * into a rejection. The ledger decides, with a receipt, whether the debtor has the funds and the creditor can take
 * them.
 */
final class TransferCheck {
    sealed interface Result {}

    record Payable(
            CreditTransfer asked,
            Operation.Transfer transfer,
            AssetId asset,
            List<Signer> signers,
            Optional<Route> route)
            implements Result {
        Payable by(Route found) {
            return new Payable(asked, transfer, asset, signers, Optional.of(found));
        }
    }

    record Unpayable(Rejection rejection) implements Result {}

    /** A transfer that cannot be signed now, as after a rekey or before its date. An earlier file may have paid it. */
    record Unsignable(Operation.Transfer transfer, Unpayable rejected) implements Result {}

    private final ProofBundle proofBundle;
    private final Wallet wallet;
    private final IbanTable ibans;
    private final LocalDateTime now;
    private final Map<Long, List<Signer>> signers = new HashMap<>();

    TransferCheck(ProofBundle proofBundle, Wallet wallet, IbanTable ibans, LocalDateTime now) {
        this.proofBundle = proofBundle;
        this.wallet = wallet;
        this.ibans = ibans;
        this.now = now;
    }

    static List<Payable> payables(List<Result> results) {
        return results.stream()
                .filter(Payable.class::isInstance)
                .map(Payable.class::cast)
                .toList();
    }

    /** Returns the transfer that was asked for, unless an account or the amount cannot be made out. */
    static Optional<Operation.Transfer> transferIn(Result result) {
        return switch (result) {
            case Payable payable -> Optional.of(payable.transfer());
            case Unsignable unsignable -> Optional.of(unsignable.transfer());
            case Unpayable _ -> Optional.empty();
        };
    }

    /** Whether nothing but a missing key keeps it from being paid. */
    static boolean isWantedNow(Result result) {
        return result instanceof Payable
                || (result instanceof Unsignable unsignable
                        && unsignable
                                .rejected()
                                .rejection()
                                .code()
                                .equals(Reason.TRANSACTION_FORBIDDEN.because("").code()));
    }

    /**
     * Rejects a payment whose end-to-end id has {@code paid}. Its {@code fate} says when and how. Some generators reuse
     * their ids, so only a payment that differs in nothing is said to be that one.
     */
    static Unpayable repeat(
            CreditTransfer asked,
            Result checked,
            Operation.Transfer paid,
            String paidReference,
            long paidMillis,
            String fate) {
        Optional<Operation.Transfer> transfer = transferIn(checked);
        if (transfer.filter(other -> !other.equals(paid)).isPresent()) {
            return unpayable(Reason.DUPLICATE_END_TO_END_ID, "another payment with this EndToEndId " + fate);
        }
        boolean wasDue =
                asked.notBefore().atZone(ZoneId.systemDefault()).toInstant().toEpochMilli() <= paidMillis;
        return transfer.isPresent() && wasDue && asked.reference().forLedger().equals(paidReference)
                ? unpayable(Reason.DUPLICATION, "it " + fate)
                : unpayable(Reason.DUPLICATE_END_TO_END_ID, "this or another payment with its EndToEndId " + fate);
    }

    Result check(CreditTransfer asked) {
        Result result = checkTransfer(asked);
        return obstacleTo(asked)
                .map(obstacle -> transferIn(result)
                        .<Result>map(transfer -> new Unsignable(transfer, obstacle))
                        .orElse(obstacle))
                .orElse(result);
    }

    private Optional<Unpayable> obstacleTo(CreditTransfer asked) {
        if (asked.unsupported().isPresent()) {
            return asked.unsupported().map(what -> unpayable(Reason.TRANSACTION_NOT_SUPPORTED, what));
        }
        if (!asked.reference().hasUsableId()) {
            return Optional.of(unpayable(
                    Reason.INVALID_END_TO_END_ID,
                    "only its EndToEndId tells a payment from a repeat, so give one, on one line and without ' // '"));
        }
        if (asked.notBefore().isAfter(now)) {
            return Optional.of(unpayable(
                    Reason.EXECUTION_DATE_TOO_FAR_IN_FUTURE,
                    "the ledger pays at once, so send it in a new file when ReqdExctnDt has come"));
        }
        return Optional.empty();
    }

    private Result checkTransfer(CreditTransfer asked) {
        Optional<Account> debtor = ibans.numberOf(asked.debtor())
                .flatMap(number -> proofBundle.proofOf(number).account());
        if (debtor.isEmpty()) {
            return unpayable(Reason.INVALID_DEBTOR_ACCOUNT_NUMBER, unknown(asked.debtor()));
        }
        return ibans.numberOf(asked.creditor())
                .map(creditor -> check(asked, debtor.get(), creditor))
                .orElseGet(() -> unpayable(Reason.INVALID_CREDITOR_ACCOUNT_NUMBER, unknown(asked.creditor())));
    }

    private Result check(CreditTransfer asked, Account debtor, long creditor) {
        List<Signer> keys = signers.computeIfAbsent(debtor.number(), _ -> wallet.signersFor(debtor));
        String currency = CurrencyCodes.of(debtor.asset());
        if (!asked.currency().equals(currency)) {
            return unpayable(
                    Reason.NOT_ALLOWED_CURRENCY,
                    "account %d holds %s, so Ccy must be %s".formatted(debtor.number(), debtor.asset(), currency));
        }
        int scale = proofBundle.scale(debtor.asset());
        try {
            long minorUnits = Amounts.parse(asked.amount().stripTrailingZeros().toPlainString(), scale);
            var transfer = new Operation.Transfer(debtor.number(), creditor, minorUnits);
            return keys.size() < debtor.keys().threshold()
                    ? new Unsignable(
                            transfer,
                            unpayable(
                                    Reason.TRANSACTION_FORBIDDEN,
                                    "there is no key here for account " + transfer.from()))
                    : new Payable(asked, transfer, debtor.asset(), keys, Optional.empty());
        } catch (TradeException mistake) {
            return unpayable(Reason.INVALID_AMOUNT, String.valueOf(mistake.getMessage()));
        }
    }

    private static String unknown(AccountName name) {
        return switch (name.scheme()) {
            case IBAN -> name.id() + " is not in " + IbanTable.FILE;
            case LEDGER -> "the ledger has no account '" + name.id() + "'";
            case FOREIGN, DOUBTFUL ->
                "CdtrAgt is not the same as DbtrAgt, or the file names another bank or scheme for the account. If %s is a number in the ledger, give it the scheme GRANARY"
                        .formatted(name.id());
        };
    }

    private static Unpayable unpayable(Reason reason, String detail) {
        return new Unpayable(reason.because(detail));
    }
}
