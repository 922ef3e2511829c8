/**
 * Transactions, their operations, and their signatures. There are no sequence numbers: an id carries its time, and runs
 * at most once, inside a window of ledger time. One signature may cover many transactions, each of which still stands
 * alone.
 */
@NullMarked
package granary.protocol.transaction;

import org.jspecify.annotations.NullMarked;
