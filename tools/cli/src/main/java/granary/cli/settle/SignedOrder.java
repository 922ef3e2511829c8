package granary.cli.settle;

import granary.client.trade.Draft;
import granary.client.trade.DraftSummary;
import granary.protocol.transaction.Transaction;
import java.util.List;
import java.util.Set;

/** A signed transaction that a command will submit, with a description of each operation to show to the user. */
record SignedOrder(Transaction transaction, List<String> sentences) {
    static SignedOrder of(Draft signed) {
        return new SignedOrder(
                signed.transaction(), DraftSummary.of(signed, Set.of()).operations());
    }
}
