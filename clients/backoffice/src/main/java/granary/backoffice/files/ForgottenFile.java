package granary.backoffice.files;

import granary.backoffice.files.FileKeys.Likeness;
import granary.backoffice.files.FileRecord.Declined;
import granary.backoffice.files.FileRecord.Ran;
import granary.backoffice.files.FileRecord.Repeat;
import granary.backoffice.files.PaymentPlan.Pay;
import granary.backoffice.files.PaymentPlan.Step;
import granary.backoffice.files.PaymentPlan.Write;
import granary.backoffice.iso20022.AccountName;
import granary.backoffice.iso20022.AccountName.Scheme;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.client.keys.KeyView;
import granary.client.paidbefore.ForgottenKeys;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A file of which version 0.2 ran some payment that no journal has. The ledger cannot prove that it is the very file that
 * was sent then, so it gets the outcomes that the ledger has, and nothing is signed for it.
 *
 * @param found the imported notes of those of its payments that ran under its message id
 */
record ForgottenFile(FileKeys names, Map<CreditTransfer, KeyUse> found) {
    /** The transactions that another file is known to have had are not this one's. */
    static Optional<ForgottenFile> in(
            KeyView view, FileLog log, ForgottenKeys keys, PaymentInitiation file, Set<TransactionKey> ofAnother) {
        var found = new HashMap<CreditTransfer, KeyUse>();
        var matches = new ArrayList<KeyUse>();
        for (CreditTransfer asked : file.transfers()) {
            Stream.of(true, false)
                    .flatMap(settled ->
                            keys
                                    .items(file.messageId(), asked.debtor().inOldIds(), asked.endToEndId(), settled)
                                    .stream())
                    .flatMap(key -> view.find(key).stream())
                    .filter(use -> FileRecord.of(use) instanceof Ran ran
                            && keys.fits(ran.transaction(), asked.endToEndId())
                            && !ofAnother.contains(ran.transaction()))
                    .findFirst()
                    .ifPresent(use -> {
                        found.put(asked, use);
                        matches.add(use);
                    });
        }
        boolean isForLater = found.entrySet().stream()
                .anyMatch(match -> FileRecord.of(match.getValue()) instanceof Ran ran
                        && ran.precedes(match.getKey().date()));
        // A file that has one payment twice was never paid.
        return found.isEmpty() || isForLater || Set.copyOf(matches).size() < matches.size()
                ? Optional.empty()
                : Optional.of(new ForgottenFile(log.names(), found));
    }

    boolean hasPaid(CreditTransfer asked) {
        return Optional.ofNullable(found.get(asked))
                .flatMap(use -> FileRecord.of(use).payment())
                .isPresent();
    }

    /** Replaces the step that a new file would take. A payment is not called settled if another creditor was paid. */
    Step overrule(CreditTransfer asked, Step step, TransferCheck check) {
        KeyUse use = found.get(asked);
        if (use == null || !(FileRecord.of(use) instanceof Ran ran)) {
            return switch (step) {
                case Pay _, PaymentPlan.Wait _ -> new Write(new Declined(Reason.ABORTED_SETTLEMENT_TIMEOUT));
                case PaymentPlan.Leave(Declined lack) -> new Write(lack);
                case Write write -> write;
            };
        }
        Optional<Fingerprint> own = check.check(
                        asItWasRead(asked, ran.transaction().origin()))
                .meant()
                .map(transfer -> names.oldPayment(transfer, asked.reference().forLedger()));
        return new Write(
                !ran.settled() || own.equals(Optional.of(use.fingerprint())) ? ran : new Repeat(Likeness.UNCLEAR, ran));
    }

    /** The debtor's IBAN may have moved since, and version 0.2 took more creditors' numbers for the ledger's. */
    private static CreditTransfer asItWasRead(CreditTransfer asked, long debtor) {
        return asked.between(
                new AccountName(Scheme.LEDGER, Long.toString(debtor)),
                asked.creditor().withoutScheme());
    }
}
