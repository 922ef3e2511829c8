/** What a run saw: the fate of every transfer and read, what the nodes used and signed, and the statistics of these. */
@NullMarked
package granary.testbed.bench.measure;

import org.jspecify.annotations.NullMarked;
