/** A process's metrics registry and logging. */
@NullMarked
package granary.runtime.monitor;

import org.jspecify.annotations.NullMarked;
