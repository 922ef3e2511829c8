package granary.cli.pay;

import granary.backoffice.runs.Payment;
import granary.client.trade.Amounts;
import granary.protocol.transaction.AssetId;

/** One row of a payment file: its line number, its payment, and the asset that it names. */
public record PaymentRow(long line, Payment payment, AssetId asset, int scale) {
    String amount() {
        return Amounts.format(payment.transfer().amount(), scale);
    }
}
