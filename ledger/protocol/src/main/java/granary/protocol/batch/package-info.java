/** Batches of transactions, and the erasure-coded pieces in which the storage layer keeps them. */
@NullMarked
package granary.protocol.batch;

import org.jspecify.annotations.NullMarked;
