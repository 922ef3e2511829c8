package granary.execution.archive;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.PublicKey;
import granary.protocol.port.NodeIdentity;
import granary.protocol.rows.ClosedRows;
import granary.protocol.rows.RowCheck;
import granary.protocol.rows.VolumeLayout;
import java.util.List;

/**
 * This node's own attestations of closed volumes. No peer has them and nothing depends on them, so the repair of a file keeps
 * those that are sound, and the node then has none at the other heights, as for blocks that it did not run. The
 * damaged file is set aside, in case it can be read later.
 */
public record ClosedAttestations(VolumeLayout layout, Archive archive) implements ClosedRows {
    public static final String KIND = "attestations";

    public static Hash labelOf(Hash network, PublicKey signer) {
        return HashDomain.LEAF.hash(out -> out.put(network).put(signer));
    }

    public static VolumeLayout layout(NodeIdentity identity) {
        return new VolumeLayout(
                KIND,
                labelOf(identity.epoch().network(), identity.signer().publicKey()),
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
    public boolean isLastCopy() {
        return true;
    }

    @Override
    public boolean adoptsFiles() {
        return false;
    }
}
