package granary.execution.ledger.register;

import granary.protocol.genesis.Epoch;
import granary.protocol.port.Parallel;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.OpeningRecords;

/** Makes the leaves of height 0, which lie in the order of their keys. The last names the first as its next. */
public final class OpeningLeaves {
    private OpeningLeaves() {}

    public static LeafStore of(Epoch epoch, OpeningAccounts opening, Parallel parallel) {
        var leaves = new LeafStore();
        leaves.fill(new OpeningRecords(epoch.genesis(), opening), parallel);
        return leaves;
    }
}
