package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ExecutionMessage.Attested;
import granary.protocol.state.Attestation;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The orderers that an executor is asking for the next block withhold it, after an idle block, when it is most patient. */
class SilentSourcesTest {
    private final ExecutionLayer layer = new ExecutionLayer(1, new TestGenesis(new NetworkSize(31, 4, 4)));
    private final SimWorld world = layer.world;
    private final Timing timing = world.genesis().timing();
    private final SimNode victim = layer.executor(0);

    @Test
    void peersAttestationsBringTheBlockWithinAFewDelayBounds() {
        silenceSourcesOf(List.of(victim));

        long height = layer.order(layer.transfer(1, 2, 3)).height();

        assertThat(world.reaches(() -> victim.height() == height, 4 * timing.delayMillis()))
                .isTrue();
    }

    @Test
    void forwardedPiecesBringItAlthoughEveryExecutorIsKeptWaiting() {
        silenceSourcesOf(layer.executors());
        Transaction transfer = layer.transfer(1, 2, 3);
        List<SignedHeader> batch = List.of(layer.disperse(transfer));
        layer.chain.forward(batch);
        world.runFor(timing.tickMillis());

        long height = layer.order(batch, List.of(transfer)).height();

        assertThat(world.reaches(() -> victim.height() == height, 6 * timing.delayMillis()))
                .isTrue();
    }

    @Test
    void peerThatClaimsLaterBlocksWithoutEndCausesFewRequests() {
        stopAfterAnIdleBlock();
        layer.chain.orderers().forEach(ScriptedMachine::forgetReceived);
        SimNode liar = layer.executor(3);
        liar.markFaulty();
        Attestation last = layer.blockAt(layer.chain.tip().height()).attestation();
        var claim = new Attested(liar.identity()
                .signed(new Attestation(
                        last.height() + 1, last.block(), last.timeMillis(), last.stateRoot(), last.resultsRoot())));

        for (int step = 0; step < 100; step++) {
            world.links().inject(new SimMessage(liar, victim, claim));
            world.runFor(10);
        }

        assertThat(layer.chain.orderers().stream()
                        .flatMap(orderer -> orderer.received().stream())
                        .filter(received -> isRequestOf(victim, received)))
                .hasSizeBetween(1, 40);
    }

    /** Whoever has a request of theirs for the next block never answers it. */
    private void silenceSourcesOf(List<SimNode> executors) {
        stopAfterAnIdleBlock();
        layer.chain.orderers().forEach(ScriptedMachine::forgetReceived);
        layer.order(List.of(), List.of());
        layer.awaitReady();
        world.runFor(20);
        world.links().drop(envelope -> envelope.carries(Tip.class));
        for (SimNode executor : executors) {
            List<SimProcess> sources = layer.chain.orderers().stream()
                    .filter(orderer -> hasRequestOf(executor, orderer))
                    .map(ScriptedMachine::process)
                    .toList();
            assertThat(sources).hasSize(4);
            world.links()
                    .drop(envelope -> envelope.carries(Blocks.class)
                            && envelope.to().equals(executor)
                            && sources.contains(envelope.from()));
        }
    }

    private void stopAfterAnIdleBlock() {
        layer.setOrdering(false);
        layer.awaitReady();
        world.runFor(20);
    }

    private static boolean hasRequestOf(SimNode executor, ScriptedMachine orderer) {
        return orderer.received().stream().anyMatch(received -> isRequestOf(executor, received));
    }

    private static boolean isRequestOf(SimNode executor, ScriptedMachine.Received received) {
        return received.sender().equals(executor.id()) && received.message() instanceof BlocksRequest;
    }
}
