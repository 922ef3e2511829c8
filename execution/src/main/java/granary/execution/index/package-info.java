/**
 * The index of entries, behind feeds and statements. An executor that opts into it is a <i>keeper</i>. Nothing that any
 * executor signs depends on it, and no client believes it.
 *
 * <p>A block's entries are stored in slices, each in one write with the keys that find them by member and by account. A
 * checkpoint waits for the slices of its blocks, so a crash leaves no hole: what was lost is run again. Holes come from
 * snapshots and from opting in late, and are filled from other keepers.
 *
 * <p>A keeper answers only if the entries that it found fit together, by their numbers or by their hashes. So a hole makes
 * it say that it cannot answer, and never makes it answer wrongly.
 */
@NullMarked
package granary.execution.index;

import org.jspecify.annotations.NullMarked;
