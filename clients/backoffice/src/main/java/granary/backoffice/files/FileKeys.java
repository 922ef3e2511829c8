package granary.backoffice.files;

import granary.backoffice.iso20022.AccountName;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.PaymentInitiation;
import granary.client.keys.PaymentSecret;
import granary.protocol.codec.Encodable;
import granary.protocol.crypto.Hash;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.Operation.Transfer;
import java.util.List;
import java.util.stream.Stream;

/** Names the keys and fingerprints of bank files. A change to any of them would pay old files again. */
public record FileKeys(PaymentSecret secret) {
    /** How a payment compares with the one that has used its end-to-end id. Notes store the ordinal. */
    public enum Likeness {
        SAME,
        /** The text or the date differs, or an account or the amount cannot be made out any more. */
        UNCLEAR,
        OTHER
    }

    /** Returns the key that one file takes from all others with its message id. */
    public PaymentKey message(String messageId) {
        return secret.key("message", messageId);
    }

    Fingerprint content(Hash digest) {
        return secret.fingerprint("file", digest);
    }

    /** The two kinds of digest are kept apart, since one file's old digest can equal another file's new one. */
    public Fingerprint oldContent(Hash oldDigest) {
        return secret.fingerprint("old file", oldDigest);
    }

    /** Returns the key under which a file with this content is opened or rejected whole. */
    public PaymentKey file(String messageId, Fingerprint content) {
        return secret.key("file", out -> out.text(messageId).put(content));
    }

    /** Returns the key by which any copy of a file finds its opening. */
    PaymentKey meaning(PaymentInitiation file) {
        return secret.key("file meaning", out -> out.text(file.messageId()).put(file.meaning()));
    }

    /** Returns the key whose items hold a {@link FileOrder}. */
    PaymentKey order(PaymentKey file, Hash meaning) {
        return secret.key("file order", out -> out.put(file).put(meaning));
    }

    public PaymentKey item(PaymentKey file, int position) {
        return secret.item(file, position);
    }

    /**
     * Returns where an import notes that an old journal did not pay an item. It is apart from the item's own key, since
     * another folder that is imported later may have paid that.
     */
    public PaymentKey unpaidItem(PaymentKey file, int position) {
        return secret.key("unpaid item", out -> out.put(file).i32(position));
    }

    public PaymentKey byNumber(long debtor, String endToEndId) {
        return secret.key("payment", out -> out.i64(debtor).text(endToEndId));
    }

    public PaymentKey byIban(String iban, String endToEndId) {
        return secret.key("payment by IBAN", out -> out.text(iban).text(endToEndId));
    }

    /** Returns the id's key under the debtor's number, and then under each of its IBANs, any of which may move. */
    List<PaymentKey> guards(long debtor, String endToEndId, IbanTable ibans) {
        return Stream.concat(
                        Stream.of(byNumber(debtor, endToEndId)),
                        ibans.ibansOf(debtor).stream().map(iban -> byIban(iban, endToEndId)))
                .toList();
    }

    /** An IBAN that names no account now may have named one when the payment was made. */
    List<PaymentKey> guards(CreditTransfer asked, IbanTable ibans) {
        AccountName name = asked.debtor();
        return ibans.numberOf(name)
                .map(debtor -> guards(debtor, asked.endToEndId(), ibans))
                .orElseGet(() -> name.scheme() == AccountName.Scheme.IBAN
                        ? List.of(byIban(name.id(), asked.endToEndId()))
                        : List.of());
    }

    /** One half covers the accounts and the amount, and the other the text and the date. */
    Fingerprint payment(Transfer transfer, CreditTransfer asked) {
        return new Fingerprint(
                half("transfer", transfer), purpose(asked, asked.date().written()));
    }

    /** Whether a payment's fingerprint has this one's text and date. It has the date as that was spelt. */
    boolean hasPurposeOf(CreditTransfer asked, Fingerprint payment) {
        return asked.date().spellings().anyMatch(date -> payment.low() == purpose(asked, date));
    }

    /** Version 0.2 kept no date, and of the text only what the ledger has. */
    public Fingerprint oldPayment(Transfer transfer, String ledgerReference) {
        return new Fingerprint(half("transfer", transfer), reference(ledgerReference));
    }

    boolean hasOldReferenceOf(CreditTransfer asked, Fingerprint oldPayment) {
        return oldPayment.low() == reference(asked.reference().forLedger());
    }

    /** Some generators reuse their ids, so only a payment that differs in nothing is said to be the one that was paid. */
    Likeness compare(Transfer transfer, CreditTransfer asked, Fingerprint paid, long paidMillis) {
        Fingerprint own = payment(transfer, asked);
        if (own.high() != paid.high()) {
            return Likeness.OTHER;
        }
        return (asked.date().hasComeBy(paidMillis) && hasOldReferenceOf(asked, paid)) || hasPurposeOf(asked, paid)
                ? Likeness.SAME
                : Likeness.UNCLEAR;
    }

    private long purpose(CreditTransfer asked, String date) {
        return half("purpose", out -> out.text(asked.reference().remittance()).text(date));
    }

    private long reference(String ledgerReference) {
        return half("reference", out -> out.text(ledgerReference));
    }

    private long half(String kind, Encodable content) {
        return secret.fingerprint(kind, content).high();
    }
}
