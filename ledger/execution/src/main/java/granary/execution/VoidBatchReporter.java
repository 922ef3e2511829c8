package granary.execution;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.dispersal.Suspension;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.ExecutionMessage.Voided;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.port.Network;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Reports void batches to the storage nodes, and gives the proof to those that ask. It keeps one proof for each lane,
 * for as long as that proof could suspend the lane, and gives it to each storage node once.
 */
final class VoidBatchReporter {
    private record Proof(Hash batch, Evidence.VoidBatch evidence, BitSet givenTo) {
        BatchHeader header() {
            return evidence.signedHeader().header();
        }
    }

    private Epoch epoch;
    private final Network network;
    private final Map<Principal, Proof> byLane = new LinkedHashMap<>();

    VoidBatchReporter(Epoch epoch, Network network) {
        this.epoch = epoch;
        this.network = network;
    }

    void enter(Epoch next) {
        epoch = next;
        byLane.values().removeIf(proof -> !Suspension.isOfPresentKey(proof.header(), next));
        byLane.values().forEach(proof -> proof.givenTo().clear());
    }

    /** A lane's further void batches repeat the report of its first, so that the proof is there when it is asked for. */
    void report(Evidence.VoidBatch evidence, long tipMillis) {
        BatchHeader header = evidence.signedHeader().header();
        forgetEnded(tipMillis);
        if (!Suspension.outlasts(header, tipMillis, epoch.timing())) {
            return;
        }
        Proof proof = byLane.get(header.disperser());
        if (proof == null || Suspension.supersedes(header, proof.header(), epoch.timing())) {
            proof = new Proof(header.id(), evidence, new BitSet());
            byLane.put(header.disperser(), proof);
        }
        network.sendToAll(epoch.storage().nodes(), new Voided(proof.evidence().signedHeader()));
    }

    void onRequest(NodeId holder, PieceRequest request) {
        for (Proof proof : byLane.values()) {
            if (proof.batch().equals(request.batch()) && !proof.givenTo().get(holder.index())) {
                proof.givenTo().set(holder.index());
                network.send(holder, new Pieces(proof.batch(), proof.evidence().pieces()));
            }
        }
    }

    void forgetEnded(long tipMillis) {
        byLane.values().removeIf(proof -> !Suspension.outlasts(proof.header(), tipMillis, epoch.timing()));
    }
}
