package granary.client.paidbefore;

import granary.client.keys.Claimant;
import granary.client.keys.PaymentSecret;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.Optional;

/**
 * Names the keys of what version 0.2 paid and no journal has. Only its ids tell of that. Each has a 32-bit mark of its
 * message id, a 28-bit tag of its end-to-end id under the name that the file gave the debtor, and 12 bits that check the
 * end-to-end id under the debtor's number. An import derives these keys from ids, and a payer from a file. A
 * debtor is named as {@code IBAN/ID} or {@code LEDGER/ID}.
 */
public record ForgottenKeys(PaymentSecret secret, OldIds ids) {
    public static final String ID_KIND = "files";

    private static final int PAYMENT_BITS = 40;
    private static final int CHECK_BITS = 12;
    private static final int PHASES = 1024;

    /** An id has its mark in three places: the top of its fingerprint, its serial number, and the end of its time. */
    private record Mark(long prefix, int serial, int phase) {
        long bits() {
            return (prefix * OldIds.SERIALS + serial) * PHASES + phase;
        }
    }

    /** Returns nothing for a ledger that has always had payment keys. */
    public static Optional<ForgottenKeys> of(Claimant claimant) {
        return claimant.predatesPaymentKeys()
                ? Optional.of(new ForgottenKeys(claimant.secret(), OldIds.ofMember(claimant.secret(), ID_KIND)))
                : Optional.empty();
    }

    public PaymentKey message(String messageId) {
        return message(markOf(messageId));
    }

    public PaymentKey message(TransactionKey signed) {
        return message(markIn(signed));
    }

    /** Returns where a payment of a file with that message id would be. Refusals are apart, as strangers can add them. */
    public List<PaymentKey> items(String messageId, String debtor, String endToEndId, boolean settled) {
        Mark mark = markOf(messageId);
        return tagsOf(debtor, endToEndId).stream()
                .map(tag -> item(mark, tag, settled))
                .toList();
    }

    public PaymentKey item(TransactionKey signed, boolean settled) {
        return item(markIn(signed), tagIn(signed), settled);
    }

    /** Returns where a payment would be that named its debtor so, whichever account that name has now. */
    public List<PaymentKey> byName(String debtor, String endToEndId) {
        return tagsOf(debtor, endToEndId).stream()
                .map(tag -> byTag(tag, endToEndId))
                .toList();
    }

    public PaymentKey byName(TransactionKey signed, String endToEndId) {
        return byTag(tagIn(signed), endToEndId);
    }

    /** Returns where a payment of any debtor would be, since only a journal knew which IBANs that debtor had. */
    public PaymentKey ofAnyDebtor(String endToEndId, long amount) {
        return secret.key("forgotten amount", out -> out.text(endToEndId).i64(amount));
    }

    /** Whether the id's check bits are those of this payment of its origin. */
    public boolean fits(TransactionKey signed, String endToEndId) {
        long check = ids.fingerprint("payment/" + signed.origin() + "/" + endToEndId);
        return lowest(CHECK_BITS, ids.fingerprintIn(signed)) == lowest(CHECK_BITS, check);
    }

    private PaymentKey message(Mark mark) {
        return secret.key("forgotten message", out -> out.i64(mark.bits()));
    }

    private PaymentKey item(Mark mark, long tag, boolean settled) {
        return secret.key("forgotten item", out -> out.i64(mark.bits()).i64(tag).flag(settled));
    }

    private PaymentKey byTag(long tag, String endToEndId) {
        return secret.key("forgotten payment", out -> out.i64(tag).text(endToEndId));
    }

    private Mark markOf(String messageId) {
        long hash = ids.fingerprint("file/" + messageId);
        return new Mark(
                hash >>> PAYMENT_BITS,
                Math.floorMod(hash, OldIds.SERIALS),
                Math.floorMod(hash / OldIds.SERIALS, PHASES));
    }

    private Mark markIn(TransactionKey signed) {
        return new Mark(
                ids.fingerprintIn(signed) >>> PAYMENT_BITS,
                OldIds.serialIn(signed.id()),
                Math.floorMod(signed.id().timeMillis(), PHASES));
    }

    /** A payment took the second tag if an earlier one of its file had the first. */
    private List<Long> tagsOf(String debtor, String endToEndId) {
        long hash = ids.fingerprint("name/" + debtor + "/" + endToEndId);
        long tag = lowest(PAYMENT_BITS, hash) >>> CHECK_BITS;
        return List.of(tag, tag ^ 1);
    }

    private long tagIn(TransactionKey signed) {
        return lowest(PAYMENT_BITS, ids.fingerprintIn(signed)) >>> CHECK_BITS;
    }

    private static long lowest(int bits, long value) {
        return value & ((1L << bits) - 1);
    }
}
