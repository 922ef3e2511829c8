package granary.backoffice.iso20022;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.Optional;

/**
 * One payment of a {@code pain.001}, with the fields that bear on what is paid or on the status report.
 *
 * @param blockId the id of its {@code PmtInf}
 * @param requestedDate the requested execution date or time, as it is written
 * @param notBefore the requested execution time, in this machine's time zone
 * @param unsupported what it asks for that the ledger cannot do, such as a cheque or a conversion
 */
public record CreditTransfer(
        String blockId,
        Optional<String> instructionId,
        PaymentReference reference,
        AccountName debtor,
        AccountName creditor,
        BigDecimal amount,
        String currency,
        String requestedDate,
        LocalDateTime notBefore,
        Optional<String> unsupported)
        implements Encodable {
    public String endToEndId() {
        return reference.endToEndId();
    }

    public CreditTransfer between(AccountName from, AccountName to) {
        return new CreditTransfer(
                blockId, instructionId, reference, from, to, amount, currency, requestedDate, notBefore, unsupported);
    }

    /** Leaves out the time, which depends on the machine's zone, so that a retry is recognized in any zone. */
    @Override
    public void write(LayoutWriter out) {
        out.text(blockId).text(instructionId.orElse(""));
        out.text(reference.endToEndId()).text(reference.remittance());
        out.put(debtor).put(creditor);
        out.text(amount.stripTrailingZeros().toPlainString()).text(currency).flag(unsupported.isPresent());
    }
}
