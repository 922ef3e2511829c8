/**
 * The benchmark: loads a network of real processes through the real client, breaks nodes on schedule, writes down what
 * the members sent and got back, and has that record checked. {@link granary.testbed.bench.Bench} is the entry point,
 * and {@code docs/bench.md} describes the options and the files.
 */
@NullMarked
package granary.testbed.bench;

import org.jspecify.annotations.NullMarked;
