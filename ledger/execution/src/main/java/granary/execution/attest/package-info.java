/**
 * Signing each height, and comparing with the other executors. Agreement makes a seal; a few that disagree become
 * evidence; a quorum that disagrees means that this node is the one at fault.
 */
@NullMarked
package granary.execution.attest;

import org.jspecify.annotations.NullMarked;
