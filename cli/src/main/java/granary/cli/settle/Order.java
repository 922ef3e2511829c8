package granary.cli.settle;

import granary.client.trade.Draft;
import granary.client.trade.PlainWords;
import granary.protocol.transaction.Transaction;
import java.util.List;
import java.util.Set;

/** A signed transaction, with a sentence for each thing that it does. */
record Order(Transaction transaction, List<String> sentences) {
    static Order of(Draft signed) {
        return new Order(signed.transaction(), PlainWords.of(signed, Set.of()).operations());
    }
}
