package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.PiecesQuery;
import granary.testbed.bench.fault.FaultAction;
import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.LieFault;
import granary.testbed.bench.fault.LinkFault;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.fault.TargetRole;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.cost.Hardware;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A third of the holders fail. Each executor soon has others forward to it, and then asks for no piece. */
class ChosenForwardersTest {
    private static final NetworkSize SIZE = new NetworkSize(4, 15, 4);
    private static final int SECONDS = 5;
    private static final long SETTLED_MILLIS = 3500;

    static List<FaultAction> faults() {
        return List.of(
                NodeFault.KILL, NodeFault.PAUSE, new LinkFault.Delay(400), new LieFault(Tactic.usual(Lie.WITHHOLD)));
    }

    @ParameterizedTest
    @MethodSource("faults")
    void failedForwardersAreReplaced(FaultAction fault) {
        var third = new FaultTarget.Range(TargetRole.STORAGE, 10, 14);
        var run = new LoadRun(LoadPlan.of(Hardware.links(20, 10_000), 1000, SECONDS)
                .withSize(SIZE)
                .withWeight(8)
                .withDispersers(2)
                .withFaults(List.of(new PlannedFault(0, fault, third, 60_000))));
        var traffic = new Traffic();
        run.at(SETTLED_MILLIS, () -> run.world().observe(traffic));

        assertThat(run.run().late().perMillion()).isZero();
        assertThat(traffic.requests).isZero();
        assertThat(traffic.forwarders).as("six holders for each executor").hasSize(6 * SIZE.execution());
    }

    private static final class Traffic implements Observer {
        final Set<List<?>> forwarders = new HashSet<>();
        int requests;

        @Override
        public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
            if (message instanceof Forwarded) {
                to.forEach(executor -> forwarders.add(List.of(from, executor)));
            } else if (message instanceof PiecesQuery) {
                requests++;
            }
        }
    }
}
