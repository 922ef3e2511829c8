package granary.backoffice.iso20022;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import java.math.BigDecimal;
import java.util.Optional;

/**
 * One payment of a {@code pain.001}, with the fields that bear on what is paid or on the status report.
 *
 * @param unsupported what it asks for that the ledger cannot do, such as a cheque or a conversion
 */
public record CreditTransfer(
        Labels labels,
        PaymentReference reference,
        AccountName debtor,
        AccountName creditor,
        BigDecimal amount,
        String currency,
        RequestedDate date,
        Optional<String> unsupported)
        implements Encodable {
    /**
     * The ids by which the sender finds the payment in a report, with any spaces around them.
     *
     * @param blockId the id of its {@code PmtInf}
     */
    public record Labels(String blockId, Optional<String> instructionId, String endToEndId) {
        void writeGeneratorsIds(LayoutWriter out) {
            out.text(blockId.strip()).text(instructionId.orElse("").strip());
        }
    }

    public String endToEndId() {
        return reference.endToEndId();
    }

    public CreditTransfer between(AccountName from, AccountName to) {
        return new CreditTransfer(labels, reference, from, to, amount, currency, date, unsupported);
    }

    /** Writes what it would pay, and when. */
    @Override
    public void write(LayoutWriter out) {
        writePayment(out, debtor);
        out.text(date.meaning());
    }

    /** Writes its part of {@link PaymentInitiation#digest}, which must never change. */
    void writeAsListed(LayoutWriter out) {
        labels.writeGeneratorsIds(out);
        writePayment(out, debtor.withoutScheme());
    }

    private void writePayment(LayoutWriter out, AccountName from) {
        out.text(reference.endToEndId()).text(reference.remittance());
        out.put(from).put(creditor);
        out.text(amount.stripTrailingZeros().toPlainString()).text(currency).flag(unsupported.isPresent());
    }
}
