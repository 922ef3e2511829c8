/**
 * What the history checker found: the violations, each with the promise that it breaks, and the checks that the record
 * did not allow.
 */
@NullMarked
package granary.testbed.history.verdict;

import org.jspecify.annotations.NullMarked;
