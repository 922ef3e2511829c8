package granary.backoffice.files;

import granary.backoffice.iso20022.AccountName;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.PaymentReference;
import granary.client.journal.ForgottenIndex;
import granary.client.journal.ForgottenRefusals;
import granary.client.journal.TaggedIds;
import granary.protocol.state.Entry;
import granary.protocol.state.Result;
import java.util.List;
import java.util.Locale;

/**
 * Lets a forgotten payment be found both by its debtor's number and by the name that its file gave the debtor, since an
 * IBAN may name another account later. An entry shows the number and the end-to-end id. The ledger knows no IBANs, so
 * the transaction's id holds a tag of the name. Its other 16 bits of fingerprint tell it from a random id.
 */
record PaymentFingerprints(TaggedIds ids) implements ForgottenIndex {
    private static final int CHECK_BITS = 16;

    /** Returns the fingerprint for the payment's id. */
    long inId(long debtor, CreditTransfer asked) {
        return withCheck(tagOf(asked), debtor, asked.endToEndId());
    }

    long byNumber(long debtor, String endToEndId) {
        return ids.fingerprint("payment/" + debtor + "/" + endToEndId);
    }

    long byName(CreditTransfer asked) {
        return byTag(tagOf(asked), asked.endToEndId());
    }

    /** A refusal shows no end-to-end id, so it is found by the tag alone. */
    List<Result> refusalsOf(CreditTransfer asked, ForgottenRefusals refusals) {
        long tag = tagOf(asked);
        return refusals.between(tag << CHECK_BITS, (tag + 1) << CHECK_BITS);
    }

    @Override
    public List<Long> fingerprintsOf(Entry entry) {
        long debtor = entry.transaction().origin();
        String endToEndId = PaymentReference.inLedger(entry.reference()).endToEndId();
        long shown = ids.fingerprintIn(entry.transaction());
        long tag = shown >>> CHECK_BITS;
        return shown == withCheck(tag, debtor, endToEndId)
                ? List.of(byNumber(debtor, endToEndId), byTag(tag, endToEndId))
                : List.of();
    }

    private long byTag(long tag, String endToEndId) {
        return ids.fingerprint("tag/" + tag + "/" + endToEndId);
    }

    private long tagOf(CreditTransfer asked) {
        AccountName debtor = asked.debtor();
        String name = debtor.scheme() + "/" + debtor.id().toUpperCase(Locale.ROOT);
        return ids.fingerprint("name/" + name + "/" + asked.endToEndId()) >>> CHECK_BITS;
    }

    private long withCheck(long tag, long debtor, String endToEndId) {
        return (tag << CHECK_BITS) | (byNumber(debtor, endToEndId) & ((1L << CHECK_BITS) - 1));
    }
}
