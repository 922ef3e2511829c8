/** The checks of a recorded history, each named after the promise that it holds the record to. */
@NullMarked
package granary.testbed.history.check;

import org.jspecify.annotations.NullMarked;
