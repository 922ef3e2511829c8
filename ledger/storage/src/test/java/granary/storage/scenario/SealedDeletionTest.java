package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.message.StorageMessage.SealRequest;
import granary.protocol.message.StorageMessage.Sealed;
import granary.protocol.state.Seal;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A finalization alone deletes nothing, since it may be of the losing branch of a fork. */
class SealedDeletionTest {
    private final StorageLayer layer = new StorageLayer(StorageLayer.SMALL, 0);
    private final SimNode holder = layer.node(1);
    private final HandCut batch = HandCut.of(layer, 0);

    @BeforeEach
    void outliveTheBatchWithoutSeals() {
        layer.chain.setSealing(false);
        batch.certify(layer.honest());
        layer.world.allowWaitsOf(15_000);
        layer.outlive(batch.header(), layer.honest());
    }

    @Test
    void anExpiredPieceStaysAcrossRestartsUntilThereIsASeal() {
        holder.disk().writeBack();
        holder.restart();
        layer.world.runFor(3 * layer.lifetimeMillis());
        assertThat(keepsThePiece()).isTrue();

        layer.chain.setSealing(true);
        assertThat(keepsThePiece()).isFalse();
    }

    @Test
    void withoutSealsTheNodeStillGetsReadyAndSigns() {
        holder.restart();
        layer.awaitReady(List.of(holder));

        assertThat(HandCut.of(layer, 0).isSignedBy(holder)).isTrue();
    }

    @Test
    void aSealOfAnotherBranchDeletesNothingAndRaisesTheAlarm() {
        answerWith(() -> {
            BlockHeader tip = layer.chain.tip();
            return layer.chain.sealOf(
                    new BlockHeader(
                            tip.view(), tip.height(), tip.parentView(), Hash.ZERO, tip.timeMillis(), tip.payload()),
                    2);
        });

        assertThat(keepsThePiece()).isTrue();
        assertThat(holder.monitor().metric("alarm.fork")).isPositive();
    }

    @Test
    void aSealWithTooFewSignaturesDeletesNothing() {
        answerWith(() -> layer.chain.sealOf(layer.chain.tip(), 1));

        assertThat(keepsThePiece()).isTrue();
        assertThat(holder.monitor().blames()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_600_000})
    void aSealAtTheMomentOfTheExpiryDeletesNothing(long postdatedMillis) {
        HandCut later = HandCut.of(layer, 0);
        later.certify(layer.honest());
        layer.chain.setRunning(false);
        BlockHeader atExpiry = layer.chain.append(later.header().expiryMillis(), AvailabilityCertificate.EMPTY);
        answerWith(() -> layer.chain.sealOf(atExpiry, atExpiry.timeMillis() + postdatedMillis, 2));
        layer.chain.setRunning(true);

        assertThat(keepsThePiece()).isFalse();
        assertThat(layer.hasOnDisk(holder, later.pieceOf(holder))).isTrue();
    }

    private void answerWith(Supplier<Seal> seal) {
        for (ScriptedMachine executor : layer.chain.executors()) {
            executor.on(SealRequest.class, (asker, _) -> executor.send(asker, new Sealed(seal.get())));
        }
    }

    private boolean keepsThePiece() {
        layer.world.runFor(3000);
        holder.disk().writeBack();
        return layer.hasOnDisk(holder, batch.pieceOf(holder));
    }
}
