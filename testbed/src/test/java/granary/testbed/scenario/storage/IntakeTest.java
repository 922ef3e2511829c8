package granary.testbed.scenario.storage;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.message.ClientMessage.Invalid;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IntakeTest {
    private static final int FORGER = 1;

    private final StorageLayer layer = new StorageLayer(StorageLayer.SMALL);

    @Test
    void aForgeryInAJointCheckIsNamedToItsSenderAndSpoilsNothingElse() {
        startABeat();
        List<Bytes> good = List.of(layer.transfer(), layer.transfer(), layer.transfer());

        long checks = checksOf(() -> {
            layer.submit(0, 0, List.of(good.get(0)));
            layer.submit(FORGER, 0, List.of(good.get(1), forgery()));
            layer.submit(2, 0, List.of(good.get(2)));
        });

        assertThat(checks).isEqualTo(1);
        assertThat(layer.client(0).received(Invalid.class)).isEmpty();
        assertThat(layer.client(2).received(Invalid.class)).isEmpty();
        assertThat(layer.client(FORGER).received(Invalid.class))
                .singleElement()
                .matches(invalid -> invalid.index() == 1 && invalid.fault() == Fault.BAD_SIGNATURE);
        assertThat(layer.read(layer.chain.certificates().getLast()).orThrow().value())
                .map(Transaction::bytes)
                .containsExactlyInAnyOrderElementsOf(good);
    }

    @Test
    void aForgerIsCheckedApartForAMinute() {
        layer.submit(FORGER, 0, List.of(forgery()));
        layer.world.runFor(1000);

        startABeat();
        assertThat(checksOf(this::submitTwoEach))
                .as("the others together, and its two")
                .isEqualTo(3);

        layer.world.runFor(60_000);
        startABeat();
        assertThat(checksOf(this::submitTwoEach)).isEqualTo(1);
    }

    @Test
    void aSteadyTrickleIsCheckedInBulkAndMissesNoCut() {
        var requests = new ArrayList<Long>();
        long checks = checksOf(() -> {
            for (int i = 0; i < 1000; i++) {
                requests.add(layer.submit(0, 0, List.of(layer.transfer())));
                layer.world.runFor(1);
                assertThat(i < 130 || layer.isDispersed(0, requests.get(i - 130)))
                        .as("a beat and a dispersal later")
                        .isTrue();
            }
        });

        assertThat(checks).isLessThan(150);
    }

    /** After a cut the next is at least half a beat away, so what comes now waits for company. */
    private void startABeat() {
        long cut = figure("batches_cut");
        layer.submit(4, 0, List.of(layer.transfer()));
        layer.await(() -> figure("batches_cut") > cut);
    }

    private void submitTwoEach() {
        for (int i = 0; i < 6; i++) {
            layer.submit(i % 3, 0, List.of(layer.transfer()));
        }
    }

    private long checksOf(Runnable submissions) {
        long before = figure("intake_checks");
        submissions.run();
        layer.world.runFor(500);
        return figure("intake_checks") - before;
    }

    private long figure(String name) {
        return layer.node(0).monitor().figure(name);
    }

    private Bytes forgery() {
        byte[] forged = layer.transfer().array().clone();
        forged[forged.length - 10] ^= 1;
        return Bytes.wrap(forged);
    }
}
