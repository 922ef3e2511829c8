package granary.ordering.proposal;

/**
 * The weight that a leader may add to a block if it draws on the spare.
 *
 * @param queue by which the shared lanes' own windows go. Whoever adds a batch to the block adds it here too
 * @param forShortcuts for a storage node's lane, as far as that carries what its members have reserved
 * @param forExcess for all that goes beyond the reservations. It is never the larger
 */
record SpareRoom(UnexecutedWeight queue, long forShortcuts, long forExcess) {}
