package granary.testbed.sim.load;

import granary.testbed.bench.fault.FaultAction;
import granary.testbed.bench.fault.NodeControls;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import java.util.List;
import java.util.SortedSet;

/** Does to a simulated node what the benchmark does to a process. A node that is started listens some seconds later. */
final class SimNodeControls implements NodeControls {
    private final SimNode node;
    private final SimAdversary adversary;
    private final SimReplacements replacements;
    private final boolean powerLoss;

    /** As it was at time 0. */
    private final SimDisk.Copy olderDisk;

    private int kills;
    private boolean paused;

    SimNodeControls(SimNode node, SimAdversary adversary, SimReplacements replacements, boolean powerLoss) {
        this.replacements = replacements;
        this.node = node;
        this.adversary = adversary;
        this.powerLoss = powerLoss;
        olderDisk = node.disk().copy();
    }

    @Override
    public void kill() {
        kills++;
        paused = false;
        if (powerLoss) {
            node.vanishWithoutPower();
        } else {
            node.crash();
        }
    }

    @Override
    public void start() {
        int killsBefore = kills;
        node.host().launch(() -> {
            if (kills == killsBefore) {
                node.start();
                if (paused) {
                    node.pause();
                }
            }
        });
    }

    @Override
    public void pause() {
        paused = true;
        node.pause();
    }

    @Override
    public void resume() {
        paused = false;
        node.resume();
    }

    @Override
    public void emptyDisk() {
        node.replaceDisk(SimDisk.Copy.EMPTY);
    }

    @Override
    public void restoreOlderDisk() {
        node.replaceDisk(olderDisk);
    }

    @Override
    public void replace() {
        replacements.replace(node.id());
    }

    @Override
    public void setLink(List<FaultAction> open) {
        throw new IllegalStateException("a simulated link belongs to a host, so SimFaults slows it");
    }

    @Override
    public void setSwitches(SortedSet<String> switches) {
        adversary.setSwitches(node, switches);
    }
}
