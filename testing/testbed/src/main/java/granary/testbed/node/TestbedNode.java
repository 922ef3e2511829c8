package granary.testbed.node;

import granary.member.node.NodeConfig;
import granary.member.node.ProductionNode;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.testbed.byzantine.ByzantineNode;
import granary.testbed.byzantine.plan.AdversaryPlanFile;
import granary.testbed.byzantine.plan.AttackIntensity;
import granary.testbed.link.LinkFile;
import java.nio.file.Path;
import java.util.function.BiFunction;

/** A node's process under test. Whatever a test does to a node from the inside is wrapped around its machine here. */
public final class TestbedNode {
    private TestbedNode() {}

    /** Takes the configuration file. */
    public static void main(String[] args) throws InterruptedException {
        ProductionNode.run(
                Path.of(args[0]), config -> LinkFile.hookFor(config.files().dataDir()), TestbedNode::machine);
    }

    private static BiFunction<Host, Disk, NodeMachine> machine(NodeIdentity identity, NodeConfig config) {
        BiFunction<Host, Disk, NodeMachine> honest = ProductionNode.machine(identity, config);
        var plots = new AdversaryPlanFile(config.files().dataDir());
        return (host, disk) ->
                new ByzantineNode(identity, host, plots, AttackIntensity.REAL, tapped -> honest.apply(tapped, disk));
    }
}
