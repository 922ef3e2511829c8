/** The files that a run leaves, read into the forms that the checks look at. Nothing here judges anything. */
@NullMarked
package granary.testbed.history.input;

import org.jspecify.annotations.NullMarked;
