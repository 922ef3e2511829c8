package granary.gateway.watch;

import granary.protocol.genesis.NodeId;
import granary.protocol.state.Attestation;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.Transaction;
import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;

/**
 * One transaction's path through its batch, its block and the executors' attestations, traced from its receipt and
 * verified again.
 *
 * @param place the transaction's index in its batch
 * @param roots the attestation of each executor that answered, for the block's height
 */
public record TransactionJourney(
        Receipt receipt,
        ChainExplorer.FinalBlock block,
        ChainExplorer.Batch batch,
        int place,
        SortedMap<NodeId, Attestation> roots) {
    public Transaction transaction() {
        return batch.transactions().get(place);
    }

    /** Returns the attestation that a quorum of executors signed, so that an honest one is among them. */
    public Optional<Attestation> agreed(int quorum) {
        return roots.values().stream()
                .filter(root -> Collections.frequency(roots.values(), root) >= quorum)
                .findFirst();
    }
}
