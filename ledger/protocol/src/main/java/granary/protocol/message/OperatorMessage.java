package granary.protocol.message;

import granary.protocol.chain.Block;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Signed;
import granary.protocol.recovery.LogReport;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.recovery.Stop;
import granary.protocol.state.Attestation;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.Seal;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The monitoring queries that any member may send to any node, and their answers. Apart from the signatures in them,
 * the answers cannot be verified.
 */
public sealed interface OperatorMessage extends Message {
    /** The node's host answers this request, so it is answered even while the disk is out of order. */
    record StatusRequest(long request) implements OperatorMessage {}

    /** The version is that of the node's release. It is empty in the simulator. A node whose machine has not yet run reports no membership. */
    record Status(
            long request,
            NodeStatus status,
            SortedMap<String, Long> metrics,
            String version,
            @Nullable MembershipStatus membership)
            implements OperatorMessage {
        public Status(long request, NodeStatus status, SortedMap<String, Long> metrics) {
            this(request, status, metrics, "");
        }

        public Status(long request, NodeStatus status, SortedMap<String, Long> metrics, String version) {
            this(request, status, metrics, version, null);
        }
    }

    /** Asks a peer for its state. A node's host sends it while the node's metrics are being scraped. */
    record StateRequest() implements OperatorMessage {}

    record OwnState(NodeStatus.State state, boolean verified) implements OperatorMessage {}

    /** Asks an executor for the attestations that it signed and still has, from this height up. */
    record RootsRequest(long request, long fromHeight) implements OperatorMessage {}

    /** A page in rising order of height, which is empty when there are no more. */
    record Roots(long request, List<Signed<Attestation>> attestations) implements OperatorMessage {}

    /**
     * Asks for block records. The executor keeps each connection's latest such request until it has a seal above this
     * height.
     */
    record RecordsRequest(long request, long aboveHeight) implements OperatorMessage {}

    /** The records above that height and up to the seal's, in rising order: as many of the newest as are in memory. */
    record Records(long request, Seal seal, List<ProvenBlock> blocks) implements OperatorMessage {}

    /**
     * Gives a node the members' stop. An orderer answers with its nonce. An executor reports on the block of its log that is nearest to
     * this height, among those that it can report.
     */
    record StopRequest(long request, Stop stop, long height) implements OperatorMessage {}

    /** Has an executor echo the plan's block, unless it has taken part in a later round. Either way it answers with a report. */
    record AdoptRequest(long request, RecoveryPlan plan) implements OperatorMessage {}

    record NonceGiven(long request, Hash nonce) implements OperatorMessage {}

    /**
     * An executor's report, in the highest round that it knows.
     *
     * @param opening the block that the report says it has adopted, or else the base, if that opens the next epoch
     * @param members their signatures on the adopted block
     */
    record Reported(
            long request,
            Signed<LogReport> report,
            @Nullable Block opening,
            CommitteeSignatures members) implements OperatorMessage {}

    /** Asks for the item of evidence at this place in the node's list. */
    record EvidenceRequest(long request, int index) implements OperatorMessage {}

    /** The evidence is null past the end of the list. */
    record EvidenceItem(long request, @Nullable Evidence evidence) implements OperatorMessage {}
}
