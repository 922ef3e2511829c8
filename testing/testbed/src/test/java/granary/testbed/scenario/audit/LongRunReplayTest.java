package granary.testbed.scenario.audit;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.Ledger;
import granary.member.audit.AuditReplay;
import granary.member.audit.AuditReplay.Replayed;
import granary.ordering.chain.OrderingTable;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.port.Writes;
import granary.protocol.state.Seal;
import granary.testbed.refill.OrdererDisk;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The chain begins with a long run of blocks under one finalization, which only the orderers have seen. */
class LongRunReplayTest {
    private static final int BLOCKS = 31_000;

    private final TestGenesis keys = new TestGenesis(NetworkSize.SMALL);
    private final Simulation ledger = new Simulation(1, keys);
    private final SimWorld world = ledger.world();

    @Test
    void storageExecutionAndTheAuditGetPastItAndATransferIsSaved() {
        giveOrderersTheRun();
        world.allowWaitsOf(60_000);
        ledger.start().awaitReady();

        Seal seal = ledger.save(ledger.transfer(1, 2, 3)).receipt().seal();
        List<Replayed> replayed = new ArrayList<>();
        world.startClient(0, host -> {
            var audit = new AuditReplay(
                    keys.verifier(), host, Ledger.open(keys.genesis(), keys.accounts(), 1), replayed::add);
            audit.runTo(seal.height());
            return audit;
        });
        world.runUntil(() -> replayed.size() == seal.height());

        assertThat(seal.height()).isGreaterThan(BLOCKS);
        assertThat(replayed.getLast().attestation()).isEqualTo(seal.attestation());
    }

    private void giveOrderersTheRun() {
        var writes = new Writes();
        BlockHeader parent = BlockHeader.first(world.genesis());
        for (int height = 1; height <= BLOCKS; height++) {
            Block block = Block.after(
                    parent, height, parent.timeMillis() + 1, AvailabilityCertificate.EMPTY, Reservations.FULL);
            ledger.checkers().chain().addProposed(block);
            writes.put(OrderingTable.FINAL_BLOCKS.key(height), block.encode());
            if (height == BLOCKS) {
                Vote vote = Vote.toFinalize(height, block.digest());
                var finalization = new VoteCertificate(vote, keys.quorum(Layer.ORDERING, vote));
                OrdererDisk.putFinal(writes, block, finalization);
                OrdererDisk.putTip(writes, finalization);
            }
            parent = block.header();
        }
        ledger.ordering().forEach(node -> node.disk().tamper(writes));
        world.runFor(BLOCKS);
    }
}
