package granary.client;

/**
 * A height, with the epoch in which a reader saw it. It binds a reader only up to the block that opens the next epoch. What lay
 * beyond was given up by a forced recovery, or made up with retired keys.
 */
public record SeenHeight(long epoch, long height) {
    public boolean isAfter(SeenHeight other) {
        return epoch == other.epoch ? height > other.height : epoch > other.epoch;
    }
}
