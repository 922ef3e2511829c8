/** The behaviours of Byzantine executors: false roots, stale answers, bad snapshots and false pages of entries. */
@NullMarked
package granary.testbed.byzantine.execution;

import org.jspecify.annotations.NullMarked;
