package granary.execution;

import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether the checkpoint with which an executor started is on the orderers' chain. Its block was final, but a joint
 * recovery may have given it up since. It stands once a final block extends it, or once more than f orderers name it as
 * their tip.
 */
final class StartCheck {
    private final int faults;
    private final Map<NodeId, BlockHeader> tips = new HashMap<>();
    private @Nullable BlockHeader checkpoint;
    private Runnable whenPassed = () -> {};
    private boolean passed;

    StartCheck(Committee orderers) {
        faults = orderers.faults();
    }

    boolean hasPassed() {
        return passed;
    }

    void begin(BlockHeader restored, Runnable then) {
        checkpoint = restored;
        whenPassed = then;
        passIfNamed();
    }

    /** Tips may come before the checkpoint has been loaded. */
    void tipNamed(NodeId orderer, BlockHeader tip) {
        if (!passed) {
            tips.put(orderer, tip);
            passIfNamed();
        }
    }

    void pass() {
        if (!passed) {
            passed = true;
            whenPassed.run();
        }
    }

    private void passIfNamed() {
        if (tips.values().stream().filter(tip -> tip.equals(checkpoint)).count() > faults) {
            pass();
        }
    }
}
