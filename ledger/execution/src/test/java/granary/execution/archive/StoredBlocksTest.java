package granary.execution.archive;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.port.Writes;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredBlocksTest {
    @Test
    void aWalkOfAttestationsSkipsNoneBeyondAGapInTheRecords() {
        var writes = new Writes();
        for (long height = 1; height <= 9; height++) {
            Hash block = HashDomain.LEAF.hash(new BlockRecord(height, Hash.ZERO, 0, 0, Hash.ZERO, 0, Hash.ZERO));
            var root = new Attestation(height, block, height, Hash.ZERO, Hash.ZERO);
            var signed = new Signed<>(root, 0, Signature.of(new byte[Signature.BYTES]));
            writes.put(ArchiveTable.ATTESTATION.key(height), signed.encode());
            if (height >= 6) {
                StoredBlocks.putRecord(
                        writes, new BlockRecord(height, block, height, 0, Hash.ZERO, 0, Hash.ZERO), List.of());
            }
        }
        SimDisk disk = new SimWorld(1, NetworkSize.SMALL)
                .create(NodeId.execution(0), (_, _, _) -> {
                    throw new AssertionError("it is never started");
                })
                .disk();
        disk.tamper(writes);

        assertThat(new StoredBlocks(disk.inspect()).attestations(1, 2))
                .extracting(signed -> signed.statement().height())
                .containsExactly(6L, 7L);
    }
}
