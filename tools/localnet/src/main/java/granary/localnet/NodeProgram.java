package granary.localnet;

import granary.member.node.ClassPath;
import granary.member.node.ProductionNode;
import granary.runtime.SetupException;

/**
 * Selects the main class of a node's process: the production node, or the test node that can act Byzantine. Either
 * takes the node's configuration file, and nothing else.
 */
public enum NodeProgram {
    /** The program that a member runs, which has no Byzantine behaviours. */
    PRODUCTION(ProductionNode.class.getName()),
    /** The same state machines, wrapped by the testbed so that they can lie. Only a checkout has this program. */
    TESTBED("granary.testbed.node.TestbedNode");

    private final String mainClass;

    NodeProgram(String mainClass) {
        this.mainClass = mainClass;
    }

    public void requireInstalled() {
        if (NodeProgram.class.getResource("/" + mainClass.replace('.', '/') + ".class") == null) {
            throw new SetupException("a release has no nodes that can lie. Run this from a checkout of the sources");
        }
    }

    String mainClass() {
        return mainClass;
    }

    ClassPath classPath() {
        requireInstalled();
        return this == PRODUCTION ? ClassPath.ofNode() : ClassPath.withTestbed();
    }
}
