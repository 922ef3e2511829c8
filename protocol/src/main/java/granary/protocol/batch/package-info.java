/** Transactions in bulk, and the erasure-coded pieces in which storage keeps them. */
@NullMarked
package granary.protocol.batch;

import org.jspecify.annotations.NullMarked;
