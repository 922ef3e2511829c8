package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.Answer;
import granary.protocol.message.ClientMessage.Busy;
import granary.protocol.message.ClientMessage.Submit;
import granary.testbed.sim.Envelope;
import granary.testbed.sim.Links;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.ledger.Simulation;
import org.junit.jupiter.api.Test;

class ClocksSetBackTest {
    private final Simulation ledger = Simulation.small(1);

    /** A client puts up with busy dispersers while the ledger stands still. This one must not seem to. */
    @Test
    void clientLeavesABusyDisperserAfterTheOrderersClocksWereSetBack() {
        ledger.ordering().forEach(orderer -> orderer.setClockSkew(3000));
        ledger.save(ledger.transfer(0, 1, 1));
        ledger.ordering().forEach(orderer -> orderer.setClockSkew(0));
        ledger.world().runFor(5000);

        alwaysSayBusy(ledger.disperser(0));

        assertThat(ledger.await(ledger.submit(ledger.transfer(0, 1, 1), Simulation.PATIENCE_MILLIS)))
                .isInstanceOf(Answer.Settled.class);
    }

    private void alwaysSayBusy(SimNode disperser) {
        Links links = ledger.world().links();
        links.rewrite(envelope -> {
            if (envelope.to().equals(disperser) && envelope.message() instanceof Submit submit) {
                links.inject(new Envelope(disperser, envelope.from(), new Busy(submit.request(), 250)));
                return null;
            }
            return envelope.message();
        });
    }
}
