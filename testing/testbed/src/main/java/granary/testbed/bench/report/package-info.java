/** The files of a run: the record that the history checker reads, the summary, and the report for people. */
@NullMarked
package granary.testbed.bench.report;

import org.jspecify.annotations.NullMarked;
