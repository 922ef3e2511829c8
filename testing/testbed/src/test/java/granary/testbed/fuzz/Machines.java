package granary.testbed.fuzz;

import granary.protocol.codec.MalformedException;
import granary.protocol.message.Message;
import granary.protocol.wire.Wire;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;

/**
 * Hands whatever decodes to every node and client of a running ledger, from a faulty peer of each kind. Nobody may throw,
 * no checker may object, and the ledger must still save a transfer.
 *
 * <p>Building a ledger costs as much as thousands of messages, so one takes many inputs. It repeats the recorded run, so
 * the seeds' signatures are true in it.
 */
final class Machines {
    static final Target TARGET = new Target(Messages::frames, new Machines()::deliver, 3000);

    private static final int MESSAGES_PER_LEDGER = 2000;
    private static final int MILLIS_PER_MESSAGE = 10;

    private Simulation ledger;
    private List<SimProcess> liars;
    private int delivered;

    private void deliver(byte[] frame) {
        Message message;
        try {
            message = Wire.decode(frame);
        } catch (MalformedException droppedByTheHost) {
            return;
        }
        if (delivered++ % MESSAGES_PER_LEDGER == 0) {
            renew();
        }
        for (SimProcess liar : liars) {
            for (SimProcess victim : ledger.world().processes()) {
                if (victim.isHonest()) {
                    ledger.world().links().inject(new SimMessage(liar, victim, message));
                }
            }
        }
        ledger.world().runFor(MILLIS_PER_MESSAGE);
        if (delivered % 100 == 0) {
            ledger.save(ledger.transfer(0, 1, 1));
        }
    }

    private void renew() {
        ledger = new Recording().ledger;
        liars = List.of(
                ledger.storage().getLast(),
                ledger.ordering().getLast(),
                ledger.execution().getLast(),
                ledger.clients().getLast().process());
        liars.forEach(SimProcess::markFaulty);
    }
}
