package granary.testbed.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.ledger.Simulation;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The short, repeatable form of {@code scripts/fuzz}. */
class FuzzTest {
    private static final int FINAL_BLOCKS_TAG = 7;

    @ParameterizedTest
    @EnumSource
    void holdsOnItsSeedsOnWhatOnceBrokeItAndOnMutations(Targets named) throws IOException {
        List<byte[]> inputs = named.startingInputs();
        inputs.forEach(input -> check(named, input));

        var random = new SplittableRandom(1);
        for (int i = 0; i < named.target.tries(); i++) {
            byte[] input = inputs.get(random.nextInt(inputs.size()));
            for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
                input = Edit.draw(random).applyTo(input);
            }
            check(named, input);
        }
    }

    @Test
    void layoutsAreFoundInEveryModule() {
        assertThat(Layouts.READERS)
                .map(reader -> reader.getDeclaringClass().getSimpleName())
                .contains(
                        "TransactionBody",
                        "ChainSegment",
                        "Evidence",
                        "StoredPiece",
                        "Gap",
                        "Checkpoint",
                        "RegisterRecord",
                        "RecordProof",
                        "Entry");
    }

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aBlockFiledUnderALowerHeightStopsTheNodeAndIsNotAnEndlessWalk() {
        Simulation ledger = Simulation.small(1);
        ledger.world().runFor(5_000);
        SimNode orderer = ledger.ordering().getFirst();
        List<Disk.Entry> blocks = Recoveries.tablesOf(orderer).stream()
                .filter(table -> table.getFirst().key().array()[0] == FINAL_BLOCKS_TAG)
                .findFirst()
                .orElseThrow();
        orderer.markFaulty();
        orderer.cutPower();
        orderer.disk()
                .tamper(new Writes()
                        .put(
                                blocks.get(blocks.size() - 2).key().array(),
                                blocks.getLast().value().array()));

        orderer.start();

        ledger.world().runUntil(orderer::hasStoppedOnUnreadableData);
        assertThat(orderer.disk().isEmpty()).isFalse();
        orderer.wipe();
        ledger.awaitReady(List.of(orderer));
        assertThat(orderer.monitor().metric("disk_losses")).isOne();
    }

    private static void check(Targets named, byte[] input) {
        try {
            named.target.check().accept(input);
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(named + " fails on " + HexFormat.of().formatHex(input), e);
        }
    }
}
