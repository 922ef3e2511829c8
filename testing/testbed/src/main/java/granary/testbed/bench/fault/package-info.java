/** The faults of a run: read from a file, then done on time to real processes and undone again. */
@NullMarked
package granary.testbed.bench.fault;

import org.jspecify.annotations.NullMarked;
