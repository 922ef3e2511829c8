package granary.testbed.sim.chaos;

import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;

/** Echoes and attests to each honest executor whatever that one has echoed or attested, and so supports every branch of a fork. */
public final class AgreeingExecutor implements Observer {
    private final SimWorld world;
    private final SimNode liar;

    private AgreeingExecutor(SimWorld world, SimNode liar) {
        this.world = world;
        this.liar = liar;
    }

    public static void possess(SimWorld world, SimNode liar) {
        liar.markFaulty();
        world.observe(new AgreeingExecutor(world, liar));
        world.links()
                .drop(sent -> sent.from().equals(liar)
                        && (sent.carries(ExecutionMessage.Echoed.class)
                                || sent.carries(ExecutionMessage.Attested.class)));
    }

    @Override
    public void delivered(SimMessage heard) {
        if (heard.to().equals(liar) && heard.from().isHonest()) {
            switch (heard.message()) {
                case ExecutionMessage.Echoed echoed -> tell(heard.from(), echoed);
                case ExecutionMessage.Attested(var theirs) ->
                    tell(
                            heard.from(),
                            new ExecutionMessage.Attested(liar.identity().signed(theirs.statement())));
                default -> {}
            }
        }
    }

    private void tell(SimProcess peer, Message message) {
        world.after(0, () -> world.links().inject(new SimMessage(liar, peer, message)));
    }
}
