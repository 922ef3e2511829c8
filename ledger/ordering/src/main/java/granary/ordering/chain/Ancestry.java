package granary.ordering.chain;

import granary.ordering.chain.PendingBlocks.Outline;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Capacity;
import granary.protocol.message.OrderingMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Whether a block extends the finalized chain: its ancestors are all known, one has yet to be fetched, or they
 * contradict a certificate. Missing data means "not yet", never "invalid".
 */
public sealed interface Ancestry {
    /**
     * This node has every ancestor down to the head of the finalized chain.
     *
     * @param view the view that notarized the parent. It is the one in the parent's header, unless that is an opening block
     * @param reservations the reservations as the parent leaves them
     * @param unfinalized the ancestors above the chain's head that name any batch, oldest first
     * @param batches the batches that those ancestors name
     */
    record Known(long view, BlockHeader parent, Reservations reservations, List<Outline> unfinalized, Set<Hash> batches)
            implements Ancestry {
        static Known atHeadOf(FinalizedChain chain) {
            return new Known(chain.head().view(), chain.head(), chain.headReservations(), List.of(), Set.of());
        }

        static Known endingOn(long view, Block parent, List<Outline> unfinalized) {
            var batches = new HashSet<Hash>();
            unfinalized.forEach(ancestor -> batches.addAll(ancestor.batches()));
            return new Known(view, parent.header(), parent.reservations(), unfinalized, batches);
        }

        /** Whether the parent would open the next epoch, and so can have no child in this one. */
        public boolean endsEpoch() {
            return parent.view() > view;
        }

        /** Returns the budget of a child block with the given time. */
        public BlockBudget budgetAt(long timeMillis, Capacity capacity) {
            return new BlockBudget(capacity, reservations, timeMillis - parent.timeMillis());
        }
    }

    /** A block or a certificate is missing, and the request would fetch the first such item. */
    record Missing(OrderingMessage request) implements Ancestry {}

    /** The block's ancestry contradicts a certificate. */
    record Impossible() implements Ancestry {}
}
