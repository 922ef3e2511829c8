/**
 * What a run offers: transfers with the times at which they are due, generated or read from a trace. A load is complete
 * before the run starts, and is kept in flat columns because it may have tens of millions of rows.
 */
@NullMarked
package granary.testbed.bench.load;

import org.jspecify.annotations.NullMarked;
