package granary.execution.supply;

import granary.execution.ledger.PackedTransactions;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.VoteCertificate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A finalized block that is ready to execute, with the verified transactions of its batches in order. Void batches
 * contribute none.
 *
 * @param finalization the finalization of this very block, if this node has one. Only then can the block be sealed here
 * @param weight the weight of all the batches that it names, which is what ordering counts until it has run
 * @param arrivedMillis when this node learnt that the block was final, by the steady clock
 */
public record ReadyBlock(
        BlockHeader header,
        @Nullable VoteCertificate finalization,
        List<PackedTransactions> batches,
        int weight,
        long arrivedMillis) {}
