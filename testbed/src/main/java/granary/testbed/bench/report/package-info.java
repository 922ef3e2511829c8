/** The files of a run: the record that a checker judges, the summary, and the report for people. */
@NullMarked
package granary.testbed.bench.report;

import org.jspecify.annotations.NullMarked;
