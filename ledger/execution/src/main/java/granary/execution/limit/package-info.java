/** Bounds on what one peer can make an executor hold or do, so that none can crowd out another. */
@NullMarked
package granary.execution.limit;

import org.jspecify.annotations.NullMarked;
