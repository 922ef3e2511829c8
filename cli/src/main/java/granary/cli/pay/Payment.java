package granary.cli.pay;

import granary.client.interbank.Route;
import granary.protocol.codec.Bytes;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;

/**
 * The transfer, reference and memo that one row asks for. Identical rows are equal, and are told apart only by
 * counting.
 */
record Payment(Operation.Transfer transfer, String reference, Bytes memo) {
    static Payment in(Transaction transaction) {
        return new Payment(
                Route.paymentIn(transaction.body()),
                transaction.body().reference(),
                transaction.body().memo());
    }

    Payment withoutMemo() {
        return new Payment(transfer, reference, Bytes.EMPTY);
    }

    long from() {
        return transfer.from();
    }

    long to() {
        return transfer.to();
    }
}
