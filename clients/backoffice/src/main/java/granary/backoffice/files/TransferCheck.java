package granary.backoffice.files;

import granary.backoffice.files.FileRecord.Declined;
import granary.backoffice.iso20022.AccountName;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.CurrencyCodes;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.client.sign.Wallet;
import granary.client.trade.Amounts;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation.Transfer;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Validates the payments of an ISO 20022 file, and turns each into a ledger transfer with the keys that can sign it, or
 * into a rejection. The ledger decides whether the debtor has the funds and the creditor can take them.
 */
final class TransferCheck {
    sealed interface Result {
        /** Returns the transfer that was asked for, unless an account or the amount cannot be made out. */
        Optional<Transfer> meant();
    }

    record Payable(Transfer transfer, AssetId asset, int scale, List<Signer> signers) implements Result {
        BigDecimal amount() {
            return BigDecimal.valueOf(transfer.amount(), scale);
        }

        @Override
        public Optional<Transfer> meant() {
            return Optional.of(transfer);
        }
    }

    /** @param isLocal whether only this folder's lack of an IBAN or a key stands in the way */
    record Unpayable(Declined declined, Optional<Transfer> meant, boolean isLocal) implements Result {}

    private final ProofBundle proofBundle;
    private final Map<Long, Optional<Account>> debtors;
    private final Wallet wallet;
    private final IbanTable ibans;
    private final long ledgerMillis;
    private final Map<Long, List<Signer>> signers = new HashMap<>();

    /** @param debtors those that have been read together, which is much quicker than one by one */
    TransferCheck(
            ProofBundle proofBundle,
            Map<Long, Optional<Account>> debtors,
            Wallet wallet,
            IbanTable ibans,
            long ledgerMillis) {
        this.proofBundle = proofBundle;
        this.debtors = new HashMap<>(debtors);
        this.wallet = wallet;
        this.ibans = ibans;
        this.ledgerMillis = ledgerMillis;
    }

    Result check(CreditTransfer asked) {
        Result result = checkTransfer(asked);
        return obstacleTo(asked)
                .<Result>map(obstacle -> new Unpayable(new Declined(obstacle), result.meant(), false))
                .orElse(result);
    }

    private Optional<Reason> obstacleTo(CreditTransfer asked) {
        if (asked.unsupported().isPresent()) {
            return Optional.of(Reason.TRANSACTION_NOT_SUPPORTED);
        }
        if (!asked.reference().hasUsableId()) {
            return Optional.of(Reason.INVALID_END_TO_END_ID);
        }
        return asked.date().hasComeBy(ledgerMillis)
                ? Optional.empty()
                : Optional.of(Reason.EXECUTION_DATE_TOO_FAR_IN_FUTURE);
    }

    private Result checkTransfer(CreditTransfer asked) {
        Optional<Account> debtor = ibans.numberOf(asked.debtor())
                .flatMap(number -> debtors.computeIfAbsent(
                        number, _ -> proofBundle.proofOf(number).account()));
        if (debtor.isEmpty()) {
            return unknown(Reason.INVALID_DEBTOR_ACCOUNT_NUMBER, asked.debtor());
        }
        return ibans.numberOf(asked.creditor())
                .map(creditor -> check(asked, debtor.get(), creditor))
                .orElseGet(() -> unknown(Reason.INVALID_CREDITOR_ACCOUNT_NUMBER, asked.creditor()));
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
            var transfer = new Transfer(debtor.number(), creditor, minorUnits);
            return keys.size() < debtor.keys().threshold()
                    ? new Unpayable(new Declined(Reason.TRANSACTION_FORBIDDEN), Optional.of(transfer), true)
                    : new Payable(transfer, debtor.asset(), scale, keys);
        } catch (TradeException _) {
            return unpayable(Reason.INVALID_AMOUNT, "%s has %d decimal places".formatted(debtor.asset(), scale));
        }
    }

    private static Unpayable unpayable(Reason reason, String argument) {
        return new Unpayable(new Declined(reason, argument), Optional.empty(), false);
    }

    /** Another folder may know an IBAN, but not one whose own check digits show a mistake. */
    private static Unpayable unknown(Reason reason, AccountName name) {
        if (name.scheme() == AccountName.Scheme.IBAN && !IbanTable.isPossible(name.id())) {
            return unpayable(reason, "it is mistyped, as its form or its check digits show");
        }
        return new Unpayable(new Declined(reason), Optional.empty(), name.scheme() == AccountName.Scheme.IBAN);
    }
}
