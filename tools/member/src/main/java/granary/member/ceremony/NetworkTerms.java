package granary.member.ceremony;

import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.Timing;
import granary.protocol.genesis.Volumes;

/**
 * The network-wide parameters that the founders choose: capacity, dispersers, timing, the length of a volume, and pruning.
 *
 * @param capacity in units of weight a second, of which a plain transfer takes one
 * @param dispersers how many storage nodes disperse for the members. With none, each member uses its own lane
 */
public record NetworkTerms(
        int capacity, int dispersers, long tickMillis, long delayMillis, int volumeBlocks, Pruning pruning) {
    public static final NetworkTerms STANDARD = new NetworkTerms(
            Capacity.STANDARD_PER_SECOND,
            Capacity.STANDARD_DISPERSERS,
            Timing.STANDARD.tickMillis(),
            Timing.STANDARD.delayMillis());

    public NetworkTerms {
        MalformedException.require(dispersers >= 0, "the number of dispersers cannot be negative");
        var _ = new Volumes(volumeBlocks);
    }

    public NetworkTerms(int capacity, int dispersers, long tickMillis, long delayMillis) {
        this(capacity, dispersers, tickMillis, delayMillis, Volumes.STANDARD.blocks(), Pruning.NONE);
    }

    /** Returns the terms as command-line options. */
    public String asOptions() {
        return "--capacity %d --dispersers %d --tick %d --delay-bound %d"
                        .formatted(capacity, dispersers, tickMillis, delayMillis)
                + (volumes().equals(Volumes.STANDARD) ? "" : " --volume-blocks " + volumeBlocks)
                + (pruning.prunes()
                        ? " --archivers %s --keep %d".formatted(pruning.archiversInWords(), pruning.keepSeconds())
                        : "");
    }

    public Volumes volumes() {
        return new Volumes(volumeBlocks);
    }

    public Timing timing() {
        return Timing.STANDARD.withPace(tickMillis, delayMillis);
    }

    public Capacity sharedEqually(int members, int storageNodes) {
        return Capacity.sharedEqually(capacity, members, dispersers, storageNodes);
    }
}
