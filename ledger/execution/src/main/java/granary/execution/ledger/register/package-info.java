/**
 * The state tree: every account, asset and hold, under one Merkle root. The {@code Register} is made of a
 * {@code LeafStore}, a {@code KeyIndex} and a {@code RegisterTree}, and finds accounts through {@code AccountSlots}.
 * Each block's change can be stored as patches for a
 * checkpoint, and undone to serve a snapshot.
 */
@NullMarked
package granary.execution.ledger.register;

import org.jspecify.annotations.NullMarked;
