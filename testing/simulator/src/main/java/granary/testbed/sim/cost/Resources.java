package granary.testbed.sim.cost;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The processors and links of one simulated world, and which process gets which. */
public final class Resources {
    private static final int SHARED_MACHINES = 17;
    private static final int CLIENT_MACHINES = 3;
    private static final int NODE_CORES = 4;
    private static final int CLIENT_CORES = 8;

    private final Timeline timeline;
    private final Genesis genesis;
    private final Hardware hardware;
    private final WorkMeter meter;
    private final Map<Integer, AccessLink> links = new HashMap<>();
    private final Map<Integer, Cores> cores = new HashMap<>();

    public Resources(Timeline timeline, Genesis genesis, Hardware hardware, WorkMeter meter) {
        this.timeline = timeline;
        this.genesis = genesis;
        this.hardware = hardware;
        this.meter = meter;
    }

    /** All the clients of one member share its link. */
    public SimHost newHost(Peer process, RandomGenerator random) {
        return switch (hardware.sharing()) {
            case Hardware.Sharing.Nothing _ -> host(ownLinkOf(process), 0, Integer.MAX_VALUE, random);
            case Hardware.Sharing.AllCores(int count) -> host(ownLinkOf(process), 0, count, random);
            case Hardware.Sharing.Machines _ -> {
                int machine = machineOf(process);
                yield host(machine, machine, process instanceof NodeId ? NODE_CORES : CLIENT_CORES, random);
            }
        };
    }

    public WorkMeter meter() {
        return meter;
    }

    Timeline timeline() {
        return timeline;
    }

    Hardware hardware() {
        return hardware;
    }

    private SimHost host(int link, int machine, int coreCount, RandomGenerator random) {
        return new SimHost(
                this,
                links.computeIfAbsent(link, _ -> new AccessLink(timeline, link, hardware.megabits())),
                cores.computeIfAbsent(machine, _ -> new Cores(coreCount)),
                random);
    }

    private int ownLinkOf(Peer process) {
        return switch (process.principal()) {
            case NodeId node -> genesis.nodes().indexOf(node);
            case MemberId(int member) -> genesis.nodes().size() + member;
        };
    }

    private int machineOf(Peer process) {
        return switch (process.principal()) {
            case NodeId node ->
                switch (node.layer()) {
                    case STORAGE -> Hardware.dispersersFirst(genesis).indexOf(node) % SHARED_MACHINES;
                    case ORDERING -> (genesis.storage().size() + node.index()) % SHARED_MACHINES;
                    case EXECUTION -> SHARED_MACHINES + CLIENT_MACHINES + node.index();
                };
            case MemberId(int member) -> SHARED_MACHINES + member % CLIENT_MACHINES;
        };
    }
}
