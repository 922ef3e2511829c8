/** What a process tells its operator: figures and logs. */
@NullMarked
package granary.runtime.monitor;

import org.jspecify.annotations.NullMarked;
