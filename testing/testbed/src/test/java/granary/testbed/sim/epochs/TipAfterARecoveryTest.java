package granary.testbed.sim.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage.Tip;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import org.junit.jupiter.api.Test;

/** B3355. A gateway hands this tip to callers that may not know of the recovery. */
class TipAfterARecoveryTest {
    @Test
    void aClientGivesOnlyATipThatOrderersHaveSigned() {
        Simulation ledger = Simulation.small(1);
        SimWorld world = ledger.world();
        world.allowWaitsOf(60_000);
        ledger.checkers().chain().allowRecoveries();
        ledger.save(ledger.transfer(0, 1, 1));
        SimNetwork.Rule stall = world.links()
                .drop(sent -> sent.from().isIn(Layer.ORDERING) && sent.to().isIn(Layer.ORDERING));
        long openedMillis = new SimRecovery(world, 1).carryOut(false).header().timeMillis();
        ClientMachine client = world.startClient(
                        0,
                        host -> new ClientMachine(
                                world.verifier(), 0, world.keys().memberSigner(0), host))
                .machine();

        for (int poll = 0; poll < 20; poll++) {
            assertThat(client.tipSince(openedMillis)).isEmpty();
            world.runFor(250);
        }

        stall.lift();
        world.pollUntil(() -> "a tip", () -> client.tipSince(openedMillis).isPresent());
        Tip tip = client.tipSince(openedMillis).orElseThrow();
        assertThat(tip.header().isOpening()).isFalse();
    }
}
