package granary.storage;

import granary.protocol.follow.ExecutionLag;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage.Progress;

/** How many bytes of batches storage admits each second, judged by how far execution is behind the chain. */
final class BackPressure {
    /** 120,000 transfers of 500 bytes a second, and a third to spare. */
    static final long FREE_BYTES_PER_SECOND = 80_000_000;

    /** Above the peak of 40,000 a second, since one learner and four liars can bring this about. */
    static final long SLOWED_BYTES_PER_SECOND = 24_000_000;

    static final int SLOW_LAG_BLOCKS = 24;
    static final int STOP_LAG_BLOCKS = 48;

    private final ExecutionLag lag;
    private final Shelf shelf;

    BackPressure(Genesis genesis, Shelf shelf) {
        this.lag = new ExecutionLag(genesis);
        this.shelf = shelf;
    }

    void report(NodeId executor, Progress progress) {
        lag.report(executor, progress);
    }

    /** Dispersers and holders stop at the same lag. If the honest stopped sooner, a flooder could keep them stopped. */
    boolean isStopped() {
        return lag.ofSealQuorum(shelf.followed().height()) > STOP_LAG_BLOCKS;
    }

    long bytesPerSecond() {
        boolean slowed = lag.ofHonestMajority(shelf.followed().height()) > SLOW_LAG_BLOCKS;
        return slowed ? SLOWED_BYTES_PER_SECOND : FREE_BYTES_PER_SECOND;
    }
}
