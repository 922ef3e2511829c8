/** The program of a node under test, whose lies and link can be changed while it runs. */
@NullMarked
package granary.testbed.node;

import org.jspecify.annotations.NullMarked;
