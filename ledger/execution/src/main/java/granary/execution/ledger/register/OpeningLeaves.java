package granary.execution.ledger.register;

import granary.protocol.genesis.Epoch;
import granary.protocol.port.Parallel;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import java.util.ArrayList;
import java.util.List;

/** Makes the leaves of height 0, which lie in the order of their keys. One core reads the records, and all encode them. */
public final class OpeningLeaves {
    private static final int ENCODED_AT_ONCE = 1 << 15;

    private final LeafStore leaves = new LeafStore();
    private final List<RegisterRecord> waiting = new ArrayList<>();
    private final Parallel parallel;
    private int size;

    private OpeningLeaves(Parallel parallel) {
        this.parallel = parallel;
    }

    public static LeafStore of(Epoch epoch, OpeningAccounts opening, Parallel parallel) {
        var loader = new OpeningLeaves(parallel);
        opening.forEachRecord(epoch.genesis(), loader::add);
        loader.encodeBefore(loader.lowestKey());
        return loader.leaves;
    }

    private void add(RegisterRecord record) {
        if (waiting.size() == ENCODED_AT_ONCE) {
            encodeBefore(record.key());
        }
        waiting.add(record);
    }

    private RecordKey lowestKey() {
        return (size == 0
                        ? waiting.getFirst()
                        : RegisterLeaf.read(leaves.reader(0)).record())
                .key();
    }

    private void encodeBefore(RecordKey following) {
        int count = waiting.size();
        leaves.fill(
                size,
                count,
                item -> new RegisterLeaf(
                        item + 1 < count ? waiting.get(item + 1).key() : following, waiting.get(item)),
                parallel);
        size += count;
        waiting.clear();
    }
}
