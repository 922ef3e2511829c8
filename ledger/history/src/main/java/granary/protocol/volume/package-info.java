/**
 * What all layers share for keeping closed volumes in {@link granary.protocol.port.ImmutableFiles}: the {@code FileScrubber}
 * finds the files that are missing or damaged, and {@code RepairProgress} tells the operator how long their repair will take.
 */
@NullMarked
package granary.protocol.volume;

import org.jspecify.annotations.NullMarked;
