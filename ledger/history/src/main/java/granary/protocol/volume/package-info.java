/**
 * What all layers share for looking after what they store. The {@code FileScrubber} reads a node's {@code ClosedFiles}, and the
 * {@code DatabaseScrubber} its database, both at the node's one {@code BackgroundPace}. A file is deleted by raising one of the
 * {@code FileFloors}. {@code RepairProgress} tells the operator how
 * long a repair will take.
 */
@NullMarked
package granary.protocol.volume;

import org.jspecify.annotations.NullMarked;
