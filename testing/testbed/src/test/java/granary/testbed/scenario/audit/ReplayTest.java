package granary.testbed.scenario.audit;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.Ledger;
import granary.member.audit.AuditReplay;
import granary.member.audit.AuditReplay.Replayed;
import granary.protocol.state.Seal;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplayTest {
    private final Simulation ledger = Simulation.small(3);
    private final SimWorld world = ledger.world();
    private final List<Replayed> replayed = new ArrayList<>();

    @Test
    void reachesTheSealedRootWithNoExecutorAndAFaultyNodeInEachOtherLayer() {
        Seal seal = saveSome();
        ledger.execution().forEach(SimNode::crash);
        ledger.storage().getFirst().pause();
        ledger.ordering().getFirst().pause();

        replayTo(seal.height());
        world.runFor(30_000);

        assertThat(replayed.getLast().attestation()).isEqualTo(seal.attestation());
        assertThat(replayed.stream().mapToInt(Replayed::results).sum()).isEqualTo(11);
    }

    @Test
    void waitsForABatchThatCannotBeFetchedAndNeverSkipsIt() {
        Seal seal = saveSome();
        ledger.storage().forEach(SimNode::pause);

        SimClient<AuditReplay> auditor = replayTo(seal.height());
        world.runFor(30_000);
        assertThat(replayed).allMatch(block -> block.batches() == 0);
        assertThat(auditor.machine().waitingFor()).contains("storage");

        ledger.storage().forEach(SimNode::resume);
        world.runFor(30_000);
        assertThat(replayed.getLast().attestation()).isEqualTo(seal.attestation());
    }

    @Test
    void getsThroughAChainLongerThanItHoldsAtOnce() {
        saveSome();
        world.runFor(700_000);
        Seal seal = ledger.save(ledger.transfer(1, 2, 3)).receipt().seal();

        SimClient<AuditReplay> auditor = replayTo(5);
        world.runFor(10_000);
        assertThat(replayed).hasSize(5);

        auditor.run(() -> auditor.machine().runTo(seal.height()));
        world.runFor(30_000);
        assertThat(replayed.getLast().attestation()).isEqualTo(seal.attestation());
    }

    /** Ten that settle, and an overdraft. */
    private Seal saveSome() {
        IntStream.range(0, 10).forEach(payer -> ledger.save(ledger.transfer(payer, 20, 100)));
        return ledger.save(ledger.transfer(1, 2, Long.MAX_VALUE)).receipt().seal();
    }

    private SimClient<AuditReplay> replayTo(long height) {
        TestGenesis keys = world.keys();
        return world.startClient(0, host -> {
            var replay = new AuditReplay(
                    keys.verifier(), host, Ledger.open(keys.genesis(), keys.accounts(), 1), replayed::add);
            replay.runTo(height);
            return replay;
        });
    }
}
