package granary.testbed.scenario.audit;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.Ledger;
import granary.member.audit.AuditReplay;
import granary.member.audit.AuditReplay.Replayed;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Pruning;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.NodeStatus;
import granary.protocol.state.Seal;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** B3242. Old blocks are proven by a walk down from newer ones, which can take far longer than an audit's timeout. */
class ReplayOfOldBlocksTest {
    private static final long TIMEOUT_MILLIS = 10_000;

    private final List<Replayed> replayed = new ArrayList<>();

    @Test
    void aLongWalkThroughThePacksIsProgress() {
        var keys = new TestGenesis(NetworkSize.SMALL).withVolumeBlocks(4).with(Pruning.withFirst(2, 0));
        Simulation ledger = new Simulation(1, keys).start().awaitReady();
        SimWorld world = ledger.world();
        world.allowWaitsOf(300_000);
        world.runUntil(() -> ledger.ordering().stream()
                .allMatch(orderer -> orderer.monitor().metric(NodeStatus.OLDEST_HEIGHT) > 200));
        Seal seal = ledger.save(ledger.transfer(0, 1, 1)).receipt().seal();
        SimClient<AuditReplay> auditor = audit(world, seal);
        world.links().drop(sent -> sent.to().equals(auditor) && sent.from().isIn(Layer.EXECUTION));
        world.links().delay(sent -> sent.to().equals(auditor) ? 500 : 0);

        long startMillis = world.elapsedMillis();
        long longestQuietMillis = runToFirstBlock(world, auditor);

        assertThat(world.elapsedMillis() - startMillis).as("the walk").isGreaterThan(2 * TIMEOUT_MILLIS);
        assertThat(longestQuietMillis).isLessThan(TIMEOUT_MILLIS);
        world.runUntil(() -> replayed.size() == seal.height());
        assertThat(replayed.getLast().attestation()).isEqualTo(seal.attestation());
    }

    @Test
    void aLongWalkThroughAnEndedEpochIsProgress() {
        Simulation ledger = Simulation.of(1, NetworkSize.SMALL);
        SimWorld world = ledger.world();
        world.allowWaitsOf(300_000);
        world.runUntil(() -> ledger.ordering().getFirst().height() > 200);
        ledger.replacing(List.of()).enact();
        Seal seal = ledger.save(ledger.transfer(0, 1, 1)).receipt().seal();
        SimClient<AuditReplay> auditor = audit(world, seal);
        // Short pages stand in for a long epoch.
        world.links()
                .rewrite(sent -> sent.message() instanceof ChainMessage.HeadersRequest(long lowest, long highest)
                                && sent.from().equals(auditor)
                        ? new ChainMessage.HeadersRequest(Math.max(lowest, highest - 3), highest)
                        : sent.message() instanceof ChainMessage.Blocks(var segment)
                                        && sent.to().equals(auditor)
                                        && segment.blocks().size() > 20
                                ? new ChainMessage.Blocks(segment.detachedThrough(
                                        segment.blocks().get(19).height()))
                                : sent.message());
        world.links().delay(sent -> sent.to().equals(auditor) ? 500 : 0);

        long startMillis = world.elapsedMillis();
        long longestQuietMillis = runToFirstBlock(world, auditor);

        assertThat(world.elapsedMillis() - startMillis).as("the walk").isGreaterThan(2 * TIMEOUT_MILLIS);
        assertThat(longestQuietMillis).isLessThan(TIMEOUT_MILLIS);
    }

    private SimClient<AuditReplay> audit(SimWorld world, Seal seal) {
        TestGenesis keys = world.keys();
        return world.startClient(0, host -> {
            var replay = new AuditReplay(
                    world.verifier(), host, Ledger.open(keys.genesis(), keys.accounts(), 1), replayed::add);
            replay.runTo(seal.height());
            return replay;
        });
    }

    /** Returns the longest time for which the audit seemed stalled. */
    private long runToFirstBlock(SimWorld world, SimClient<AuditReplay> auditor) {
        var longestMillis = new AtomicLong();
        world.runUntil(() -> {
            longestMillis.accumulateAndGet(auditor.machine().millisSinceProgress(), Math::max);
            return !replayed.isEmpty();
        });
        return longestMillis.get();
    }
}
