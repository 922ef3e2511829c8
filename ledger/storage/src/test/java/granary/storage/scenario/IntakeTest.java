package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.dispersal.Disperser;
import granary.protocol.dispersal.Submission;
import granary.protocol.genesis.MemberId;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class IntakeTest {
    private static final int FORGER = 1;

    private final StorageLayer layer = new StorageLayer(StorageLayer.withOneDisperser());

    @Test
    void aForgeryInAJointCheckIsLeftOutAndSpoilsNothingElse() {
        startATick();
        List<Bytes> good = List.of(layer.transfer(), layer.transfer(), layer.transfer());

        long checks = checksOf(() -> {
            layer.submit(0, List.of(good.get(0)));
            layer.submit(FORGER, List.of(good.get(1), forgery()));
            layer.submit(2, List.of(good.get(2)));
        });

        assertThat(checks).isEqualTo(1);
        assertThat(metric("transactions_invalid")).isEqualTo(1);
        assertThat(layer.read(layer.chain.certificates().getLast()).orThrow().value())
                .map(Transaction::bytes)
                .containsExactlyInAnyOrderElementsOf(good);
    }

    @Test
    void aForgerIsCheckedApartForAMinute() {
        layer.submit(FORGER, List.of(forgery()));
        layer.world.runFor(1000);

        startATick();
        assertThat(checksOf(this::submitTwoEach))
                .as("the others together, and its two")
                .isEqualTo(3);

        layer.world.runFor(60_000);
        startATick();
        assertThat(checksOf(this::submitTwoEach)).isEqualTo(1);
    }

    @Test
    void aSteadyTrickleIsCheckedInBulkAndMissesNoCut() {
        var transfers = new ArrayList<Bytes>();
        long checks = checksOf(() -> {
            for (int i = 0; i < 1000; i++) {
                transfers.add(layer.submitTransfer(0));
                layer.world.runFor(1);
                assertThat(i < 170 || layer.isCertified(transfers.get(i - 170)))
                        .as("a tick and a half, and a sync, later")
                        .isTrue();
            }
        });

        assertThat(checks).isLessThan(150);
    }

    @Test
    void whatIsNoLongerWantedDoesNotPileUpBehindWhatIs() {
        var lane = new Disperser(
                new MemberId(0),
                layer.world.keys().memberSigner(0),
                layer.world.verifier(),
                layer.client(0).host(),
                1,
                new Outage(layer.world.wallMillis()));
        List<Bytes> parcel = Collections.nCopies(100, layer.transferAt(layer.world.wallMillis(), 900));
        while (lane.waitingBytesOf(0) == 0) {
            lane.submit(new Parcel(0, parcel, true));
            layer.world.runFor(200);
        }
        long wantedBytes = lane.waitingBytesOf(0);

        for (int retry = 0; retry < 50; retry++) {
            lane.submit(new Parcel(0, parcel, false));
            layer.world.runFor(200);
        }

        assertThat(lane.waitingBytesOf(0)).isBetween(wantedBytes, 2 * wantedBytes);
    }

    private record Parcel(int member, List<Bytes> transactions, boolean isWanted) implements Submission {}

    private record Outage(long ledgerMillis) implements Disperser.Owner {
        @Override
        public boolean mayCut() {
            return false;
        }

        @Override
        public long finalMillis() {
            return ledgerMillis;
        }
    }

    /** After a cut the next is at least half a tick away, so what comes now waits for company. */
    private void startATick() {
        long cut = metric("batches_cut");
        layer.submit(4, List.of(layer.transfer()));
        layer.await(() -> metric("batches_cut") > cut);
    }

    private void submitTwoEach() {
        for (int i = 0; i < 6; i++) {
            layer.submit(i % 3, List.of(layer.transfer()));
        }
    }

    private long checksOf(Runnable submissions) {
        long before = metric("intake_checks");
        submissions.run();
        layer.world.runFor(500);
        return metric("intake_checks") - before;
    }

    private long metric(String name) {
        return layer.node(0).monitor().metric(name);
    }

    private Bytes forgery() {
        byte[] forged = layer.transfer().array().clone();
        forged[forged.length - 10] ^= 1;
        return Bytes.wrap(forged);
    }
}
