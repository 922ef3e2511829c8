/**
 * The index of entries, behind feeds and statements. An executor that opts into it is an <i>indexer</i>. Nothing that
 * any executor signs depends on it, and no client trusts it.
 *
 * <p>A block's entries are stored in slices of compact pages, each slice in one write with the rows that find its entries by
 * member. Accounts are found through segments, each of which covers many blocks, and until then through a buffer in memory.
 * A checkpoint waits for the slices of its blocks, so a crash leaves no hole: what was lost is run again. Holes come from
 * snapshots and from opting in late. They are filled from other indexers, or else by a replay in the background.
 *
 * <p>An indexer answers only if the entries that it found fit together, by their numbers or by their hashes. So a hole makes
 * it say that it cannot answer, and never makes it answer wrongly.
 */
@NullMarked
package granary.execution.index;

import org.jspecify.annotations.NullMarked;
