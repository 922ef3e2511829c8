package granary.backoffice.files;

import granary.backoffice.iso20022.AccountName;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.PaymentReference;
import granary.client.journal.ForgottenIndex;
import granary.client.journal.ForgottenRefusals;
import granary.client.journal.TaggedIds;
import granary.protocol.state.Entry;
import granary.protocol.state.Result;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.Locale;

/**
 * Lets a forgotten payment be found both by its debtor's number and by the name that its file gave the debtor, since an
 * IBAN may name another account later. An entry shows the number and the end-to-end id. The ledger knows no IBANs, so
 * the transaction's id holds a tag of the name. Another 12 bits of its fingerprint tell it from a random id, and the rest
 * belong to its {@link FileMark}, under which it is stored too.
 */
record PaymentFingerprints(TaggedIds ids) implements ForgottenIndex {
    private static final int CHECK_BITS = 12;
    private static final long PAYMENT_MASK = (1L << FileMark.PAYMENT_BITS) - 1;

    /** Returns the fingerprint for the payment's id, with its spare tag if an earlier payment of the file has the usual one. */
    long inId(FileMark file, long debtor, CreditTransfer asked, boolean spare) {
        return file.lowestFingerprint() | withCheck(tagsOf(asked).get(spare ? 1 : 0), debtor, asked.endToEndId());
    }

    long byFile(FileMark file) {
        return ids.fingerprint("mark/" + file.prefix() + "/" + file.serial() + "/" + file.phase());
    }

    long byNumber(long debtor, String endToEndId) {
        return ids.fingerprint("payment/" + debtor + "/" + endToEndId);
    }

    List<Long> byName(CreditTransfer asked) {
        return tagsOf(asked).stream().map(tag -> byTag(tag, asked.endToEndId())).toList();
    }

    List<Result> refusalsOf(FileMark file, ForgottenRefusals refusals) {
        return refusals.between(file.lowestFingerprint(), file.endOfFingerprints()).stream()
                .filter(refusal -> FileMark.in(ids, refusal.key()).equals(file))
                .toList();
    }

    @Override
    public List<Long> fingerprintsOf(Entry entry) {
        TransactionKey key = entry.transaction();
        String endToEndId = PaymentReference.inLedger(entry.reference()).endToEndId();
        long tag = tagIn(key);
        return fits(key, endToEndId)
                ? List.of(byNumber(key.origin(), endToEndId), byTag(tag, endToEndId), byFile(FileMark.in(ids, key)))
                : List.of();
    }

    /** Whether the id's check bits are those of this payment of its origin. */
    boolean fits(TransactionKey key, String endToEndId) {
        return (ids.fingerprintIn(key) & PAYMENT_MASK) == withCheck(tagIn(key), key.origin(), endToEndId);
    }

    long tagIn(TransactionKey key) {
        return (ids.fingerprintIn(key) & PAYMENT_MASK) >>> CHECK_BITS;
    }

    private long byTag(long tag, String endToEndId) {
        return ids.fingerprint("tag/" + tag + "/" + endToEndId);
    }

    /** Returns the usual tag, and then the spare one. */
    List<Long> tagsOf(CreditTransfer asked) {
        AccountName debtor = asked.debtor();
        String name = debtor.scheme() + "/" + debtor.id().toUpperCase(Locale.ROOT);
        long tag = (ids.fingerprint("name/" + name + "/" + asked.endToEndId()) & PAYMENT_MASK) >>> CHECK_BITS;
        return List.of(tag, tag ^ 1);
    }

    private long withCheck(long tag, long debtor, String endToEndId) {
        return (tag << CHECK_BITS) | (byNumber(debtor, endToEndId) & ((1L << CHECK_BITS) - 1));
    }
}
