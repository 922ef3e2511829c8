/**
 * Plays the members: sends a load through the real clients, on time whatever the ledger does, and reads balances.
 *
 * <p>One thread releases rows as they fall due. Each member keeps its backlog as bare row numbers, and signs only as many
 * as its client can have under way, so an overload costs four bytes a waiting transfer.
 */
@NullMarked
package granary.testbed.bench.drive;

import org.jspecify.annotations.NullMarked;
