/**
 * What members and executors sign to end an epoch whose orderers cannot: a stop, the reports that fix the base, and the opening
 * block that members adopt. Each round is one of Paxos, with the executors as acceptors. {@code testing/spec/recovery.pml} is a model.
 */
@NullMarked
package granary.protocol.recovery;

import org.jspecify.annotations.NullMarked;
