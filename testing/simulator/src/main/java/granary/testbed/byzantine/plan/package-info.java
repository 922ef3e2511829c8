/** Which nodes and members are Byzantine, which lies each of them tells, and how hard it tries. */
@NullMarked
package granary.testbed.byzantine.plan;

import org.jspecify.annotations.NullMarked;
