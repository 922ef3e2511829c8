package granary.storage.repair;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import java.util.BitSet;
import java.util.Optional;

/**
 * Says whether the branch that this node follows is the one that executors seal. Ordering may show it another, which does not name
 * the pieces that saved transfers rely on. Only seals of one epoch count.
 */
final class BranchCheck {
    private final int faults;
    private final BitSet heard = new BitSet();

    /** The highest of the first seals from more than f executors. One of those is honest, while a liar may show an old seal. */
    private long heardHeight;

    /** The highest sealed block that has been found not to be on the node's branch. */
    private long rivalHeight;

    BranchCheck(Epoch epoch) {
        faults = epoch.execution().faults();
    }

    boolean awaits(NodeId executor) {
        return !hasHeardEnough() && !heard.get(executor.index());
    }

    void onSeal(NodeId executor, long height) {
        if (awaits(executor)) {
            heard.set(executor.index());
            heardHeight = Math.max(heardHeight, height);
        }
    }

    void onRival(long height) {
        rivalHeight = Math.max(rivalHeight, height);
    }

    /**
     * Says for an operator why the node cannot be ready on its branch, if it cannot. One that has lost nothing still has every
     * piece that it signed for, so it need not wait for the executors.
     */
    Optional<String> doubt(long sealedHeight, boolean hasLostPieces) {
        if (sealedHeight < rivalHeight) {
            return Optional.of(
                    "ordering has forked, and the executors have sealed another branch than the one that it follows");
        }
        return hasLostPieces && (!hasHeardEnough() || sealedHeight < heardHeight)
                ? Optional.of("waiting for the executors' seals to confirm the branch that it follows")
                : Optional.empty();
    }

    private boolean hasHeardEnough() {
        return heard.cardinality() > faults;
    }
}
