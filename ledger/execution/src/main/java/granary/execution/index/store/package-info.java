/**
 * The layout of the index on disk. A block's entries are stored in slices and pages, and segments map each account to
 * the pages that have its entries.
 */
@NullMarked
package granary.execution.index.store;

import org.jspecify.annotations.NullMarked;
