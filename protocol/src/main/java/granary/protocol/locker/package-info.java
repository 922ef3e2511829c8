/** Where a node of any layer keeps the evidence that it has verified. */
@NullMarked
package granary.protocol.locker;

import org.jspecify.annotations.NullMarked;
