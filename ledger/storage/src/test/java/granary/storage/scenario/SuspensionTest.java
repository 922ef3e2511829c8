package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.ExecutionMessage.Voided;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A holder suspends a lane only for a batch that it has found void itself, and only from that batch's own time. */
class SuspensionTest {
    private static final MemberId LANE = new MemberId(4);

    /** Enough for a holder to ask for a proof, and to check it. */
    private static final long PROOF_MILLIS = 1100;

    private final StorageLayer layer = new StorageLayer(new NetworkSize(4, 4, 13), 0);
    private final SimNode holder = layer.node(1);
    private final List<ScriptedMachine> executors = layer.chain.executors();
    private final Map<Hash, HandCut> reported = new HashMap<>();

    @Test
    void oneProofSuspendsItsLaneForTwentyLifetimesFromTheBatchsOwnTimeAndNeverAgain() {
        HandCut voidBatch = voidIn(LANE, layer.world.wallMillis());
        long endMillis = voidBatch.header().cutMillis() + 20 * layer.lifetimeMillis();
        executors.forEach(this::giveProofs);
        layer.world.runFor(5 * layer.lifetimeMillis());
        assertThat(isOpen(LANE)).isTrue();

        report(executors.get(4), voidBatch);
        layer.world.runFor(PROOF_MILLIS);
        assertThat(isOpen(LANE)).isFalse();
        assertThat(isOpen(layer.ranked(0))).isTrue();

        executors.forEach(executor -> report(executor, voidBatch));
        layer.world.runFor(endMillis - 1100 - layer.world.wallMillis());
        assertThat(isOpen(LANE)).isFalse();
        layer.world.runFor(1500);
        assertThat(isOpen(LANE)).isTrue();

        executors.forEach(executor -> report(executor, voidBatch));
        layer.world.runFor(PROOF_MILLIS);
        assertThat(isOpen(LANE)).isTrue();
        assertThat(proofsAskedFor()).isEqualTo(1);
    }

    @Test
    void notEvenEveryExecutorSuspendsALaneForASoundBatch() {
        HandCut sound = HandCut.in(layer, LANE);
        executors.forEach(this::giveProofs);

        executors.forEach(executor -> report(executor, sound));
        layer.world.runFor(executors.size() * PROOF_MILLIS);

        assertThat(isOpen(LANE)).isTrue();
        assertThat(layer.world.genesis().execution().nodes())
                .allMatch(executor -> holder.monitor().hasBlamed(executor, Fault.NO_MISBEHAVIOUR));
    }

    @Test
    void aVoidBatchSuspendsNothingIfItIsDatedFarAheadOrNoExecutorReportsIt() {
        executors.forEach(this::giveProofs);
        report(executors.getFirst(), voidIn(LANE, layer.world.wallMillis() + 2 * layer.lifetimeMillis()));
        for (ScriptedMachine outsider : List.of(layer.chain.orderers().getFirst(), layer.client(0))) {
            giveProofs(outsider);
            report(outsider, voidIn(LANE, layer.world.wallMillis()));
        }
        layer.world.runFor(3 * PROOF_MILLIS);

        assertThat(isOpen(LANE)).isTrue();
    }

    @Test
    void fourLiarsThatAccuseEveryLaneCauseLittleWorkAndDoNotCrowdOutATrueReport() {
        List<ScriptedMachine> liars = executors.subList(0, 4);
        liars.subList(0, 2).forEach(this::giveProofs);
        giveProofs(executors.getLast());
        HandCut voidBatch = voidIn(LANE, layer.world.wallMillis());

        for (int step = 0; step < 100; step++) {
            for (int member = 0; member <= LANE.index(); member++) {
                HandCut sound = HandCut.in(layer, new MemberId(member));
                liars.forEach(liar -> report(liar, sound));
            }
            if (step == 0) {
                report(executors.getLast(), voidBatch);
            }
            layer.world.runFor(55);
        }

        assertThat(proofsAskedFor()).as("for 2,001 reports in 5.5 s").isLessThanOrEqualTo(2 * liars.size() + 1);
        assertThat(isOpen(LANE)).isFalse();
        assertThat(isOpen(new MemberId(0))).isTrue();
    }

    /** An executor gives each proof only once, so one that is passed over is lost. */
    @Test
    void proofsCountWhenTheRequestAndTheAnswerTakeFourSecondsEach() {
        giveProofs(executors.getFirst());
        layer.world.links().drop(envelope -> {
            boolean slow = envelope.carries(PieceRequest.class) || envelope.carries(Pieces.class);
            if (slow) {
                layer.world.after(3990, () -> layer.world.links().inject(envelope));
            }
            return slow;
        });
        List<MemberId> lanes = List.of(new MemberId(3), LANE);

        lanes.forEach(lane -> report(executors.getFirst(), voidIn(lane, layer.world.wallMillis())));
        layer.world.runFor(20_000);

        assertThat(lanes).noneMatch(this::isOpen);
    }

    private HandCut voidIn(Principal lane, long cutMillis) {
        BatchCode.Coded malformed = HandCut.code(layer).encode(BatchBytes.join(List.of(Bytes.wrap(new byte[9]))));
        return HandCut.in(layer, lane, malformed, cutMillis, cutMillis + layer.lifetimeMillis());
    }

    private void report(ScriptedMachine reporter, HandCut batch) {
        reported.put(batch.header().id(), batch);
        reporter.send(holder.id(), new Voided(batch.signedHeader()));
    }

    private void giveProofs(ScriptedMachine reporter) {
        int needed = layer.world.genesis().piecesNeeded();
        reporter.on(
                PieceRequest.class,
                (asker, request) -> reporter.send(
                        asker,
                        new Pieces(
                                request.batch(),
                                reported.get(request.batch()).coded().pieces().subList(0, needed))));
    }

    private int proofsAskedFor() {
        return executors.stream()
                .mapToInt(executor -> executor.received(PieceRequest.class).size())
                .sum();
    }

    private boolean isOpen(Principal lane) {
        return HandCut.in(layer, lane).isSignedBy(holder);
    }
}
