/**
 * Handing pieces to executors, to repairing storage nodes and to members. Each kind of reader has its own queue and its
 * own rate, so that no kind can starve another.
 */
@NullMarked
package granary.storage.serve;

import org.jspecify.annotations.NullMarked;
