package granary.protocol.genesis;

import granary.protocol.codec.MalformedException;

/**
 * Divides the chain into volumes, which are the units in which closed history is kept in files. Volume 0 begins at height
 * 1. A volume is closed once its last block is under a seal, so no block of it can be given up.
 *
 * @param blocks how many blocks each volume has
 */
public record Volumes(int blocks) {
    private static final int STANDARD_BLOCKS = 8192;

    public static final Volumes STANDARD = new Volumes(STANDARD_BLOCKS);

    public Volumes {
        MalformedException.require(
                blocks >= 1 && blocks <= STANDARD_BLOCKS, "a volume must have between 1 and 8,192 blocks");
    }

    /** Returns the volume that has this height. Block 0 is in volume -1, which has nothing to keep. */
    public long of(long height) {
        return Math.floorDiv(height - 1, blocks);
    }

    public long firstHeight(long volume) {
        return volume * blocks + 1;
    }

    public long lastHeight(long volume) {
        return (volume + 1) * blocks;
    }

    /** Returns how many volumes are closed once this height is sealed. */
    public long closedAt(long sealedHeight) {
        return sealedHeight / blocks;
    }
}
