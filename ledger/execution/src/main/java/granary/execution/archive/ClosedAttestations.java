package granary.execution.archive;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.port.NodeIdentity;
import granary.protocol.rows.ClosedRows;
import granary.protocol.rows.RowCheck;
import granary.protocol.rows.VolumeLayout;
import java.util.List;

/**
 * This node's own attestations of closed volumes. No peer has them and nothing depends on them, so the repair of a file keeps
 * those that are sound, and the node then has none at the other heights, as for blocks that it did not run.
 */
public record ClosedAttestations(VolumeLayout layout, Archive archive) implements ClosedRows {
    public static VolumeLayout layout(NodeIdentity identity) {
        Hash label = HashDomain.LEAF.hash(
                out -> out.put(identity.epoch().network()).put(identity.signer().publicKey()));
        return new VolumeLayout(
                "attestations",
                label,
                List.of(ArchiveTable.ATTESTATION.tag()),
                identity.genesis().volumes(),
                true);
    }

    @Override
    public long closedBelow() {
        return layout.volumes().closedAt(archive.checkpointHeight());
    }

    @Override
    public boolean holds(long volume) {
        return volume < closedBelow();
    }

    @Override
    public RowCheck check(long volume) {
        return RowCheck.NONE;
    }

    @Override
    public boolean adoptsFiles() {
        return false;
    }
}
