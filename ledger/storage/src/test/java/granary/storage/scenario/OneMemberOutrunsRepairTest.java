package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.MemberId;
import granary.testbed.sim.SimNode;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One member, with no node of its own, sends valid batches to a bare quorum of the holders. Twenty full batches a
 * second are under a third of the ledger's capacity.
 */
@Slow
class OneMemberOutrunsRepairTest {
    private static final MemberId WITHHOLDER = new MemberId(4);
    private static final int TRANSACTIONS = 64;

    @ParameterizedTest
    @ValueSource(ints = {4, 20})
    void aWipedNodeBecomesReadyWhileOneMemberKeepsItsBatchesFromAThirdOfTheHolders(int batchesPerSecond) {
        var layer = new StorageLayer(StorageLayer.FULL);
        List<SimNode> quorum = layer.honest().subList(0, 40);
        SimNode wiped = layer.honest().getLast();
        List<Bytes> junk = IntStream.range(0, TRANSACTIONS)
                .mapToObj(_ -> layer.transferAt(layer.world.wallMillis(), 8000))
                .toList();
        BatchCode.Coded full = HandCut.code(layer).encode(BatchBytes.join(junk));
        var lacking = new ArrayList<Long>();

        for (int second = 1; second <= 40 && !(second > 10 && wiped.isReady()); second++) {
            for (int i = 0; i < batchesPerSecond; i++) {
                cut(layer, full).sendTo(quorum);
                layer.world.runFor(1000 / batchesPerSecond);
            }
            if (second == 10) {
                wiped.wipe();
            } else if (second > 10 && second % 10 == 0) {
                lacking.add(wiped.monitor().metric("pieces_missing"));
            }
        }

        long ready = layer.honest().stream().filter(SimNode::isReady).count();
        assertThat(wiped.isReady())
                .as("it lacked %s pieces, ten seconds apart, and %d of 60 are ready", lacking, ready)
                .isTrue();
    }

    private static HandCut cut(StorageLayer layer, BatchCode.Coded coded) {
        Genesis genesis = layer.world.genesis();
        long nowMillis = layer.world.wallMillis();
        var header = new BatchHeader(
                WITHHOLDER,
                coded.batch().length(),
                TRANSACTIONS,
                coded.root(),
                nowMillis,
                nowMillis + layer.lifetimeMillis());
        byte[] statement = genesis.bytesToSign(SignedHeader.cut(header.id()));
        return new HandCut(
                layer,
                new SignedHeader(
                        header,
                        layer.world.keys().memberSigner(WITHHOLDER.index()).sign(statement)),
                coded);
    }
}
