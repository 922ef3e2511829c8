/** Creates the folders of a test network that spans several machines. */
@NullMarked
package granary.testbed.trial;

import org.jspecify.annotations.NullMarked;
