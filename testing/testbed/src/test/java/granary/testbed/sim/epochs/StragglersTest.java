package granary.testbed.sim.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.membership.Directory;
import granary.protocol.message.DirectoryContents;
import granary.protocol.message.MembershipMessage.DirectoryPage;
import granary.protocol.message.MembershipMessage.DirectoryRequest;
import granary.protocol.verify.CharteredEpoch;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A release that lacks a version may refuse a pending charter, and then drops whatever came with it. */
class StragglersTest {
    private static final byte[] DIRECTORY_KEY = {0, 9};

    private final Simulation ledger = new Simulation(1, new TestGenesis(NetworkSize.SMALL).atVersion(2))
            .start()
            .awaitReady();
    private final SimWorld world = ledger.world();

    StragglersTest() {
        world.allowWaitsOf(20_000);
        new SimAmendment(world).change(terms -> terms.withVersion(3)).enact();
        world.runFor(1000);
        var waiting = ledger.replacing(List.of(NodeId.storage(3)));
        waiting.submit(0, waiting.signed());
        world.runFor(1000);
    }

    /** B3246. */
    @Test
    void theHandoverToANewVersionComesWithoutThePendingCharter() {
        DirectoryContents forStraggler = pageAfter(world.genesis());
        assertThat(forStraggler.handovers()).hasSize(1);
        assertThat(forStraggler.amendment()).isNull();

        assertThat(pageAfter(world.epoch()).amendment()).isNotNull();
    }

    /** B3245. */
    @Test
    void aNodesDatabaseHasTheHandoversAndNoPendingCharter() {
        SimNode executor = ledger.execution().getFirst();
        executor.restart();
        world.runFor(1000);

        DirectoryContents stored = Directory.decode(executor.disk().inspect().get(DIRECTORY_KEY));

        assertThat(stored.handovers()).hasSize(1);
        assertThat(stored.amendment()).isNull();
    }

    private DirectoryContents pageAfter(Epoch known) {
        ScriptedMachine asker = world.scriptedClient(1);
        world.runFor(2000);
        var pages = new ArrayList<DirectoryContents>();
        SimNetwork.Rule tap =
                world.links().drop(sent -> sent.message() instanceof DirectoryPage page && pages.add(page.contents()));
        asker.send(
                NodeId.storage(0),
                new DirectoryRequest(
                        known.number(), CharteredEpoch.openingOf(known).digest()));
        world.runUntil(() -> !pages.isEmpty());
        tap.lift();
        return pages.getFirst();
    }
}
