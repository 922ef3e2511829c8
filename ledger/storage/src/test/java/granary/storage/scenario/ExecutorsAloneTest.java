package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.StorageMessage.SealRequest;
import granary.protocol.message.StorageMessage.Sealed;
import granary.protocol.state.Seal;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** B2441: every executor lies, while ordering and storage are honest. */
class ExecutorsAloneTest {
    private static final long YEAR_MILLIS = 365 * 86_400_000L;

    private final StorageLayer layer = new StorageLayer(StorageLayer.SMALL, 0);
    private final SimNode holder = layer.node(1);

    @Test
    void theyCannotLeadAHolderToBlocksThatWereNeverFinal() {
        long volume = layer.world.genesis().volumes().blocks();
        var invented = new TreeMap<Long, Block>();
        var top = new BlockHeader(3 * volume - 1, 3 * volume - 1, 0, Hash.ZERO, 0, Hash.ZERO);
        for (int year = 0; year < 3; year++) {
            long millis = layer.world.wallMillis() + year * YEAR_MILLIS;
            Block block = Block.after(top, top.view() + 1, millis, AvailabilityCertificate.EMPTY, Reservations.FULL);
            invented.put(block.height(), block);
            top = block.header();
        }
        Seal whole = layer.chain.sealOf(top, 4);
        var unsigned = new VoteCertificate(whole.finalization().vote(), CommitteeSignatures.NONE);
        var blocks = new Ancestors(new ChainSegment(List.copyOf(invented.values()), List.of(), unsigned));
        for (ScriptedMachine executor : layer.chain.executors()) {
            var seal = new Seal(whole.attestation(), whole.executors(), unsigned, whole.state());
            executor.on(SealRequest.class, (asker, _) -> executor.send(asker, new Sealed(seal)));
            executor.on(AncestorsRequest.class, (asker, _) -> executor.send(asker, blocks));
        }

        holder.wipe();
        layer.world.runFor(30_000);

        assertThat(holder.monitor().metric("chain_jumps")).isZero();
        assertThat(holder.height()).isLessThanOrEqualTo(layer.chain.tip().height());
        assertThat(holder.monitor().blames()).isNotEmpty();
    }
}
