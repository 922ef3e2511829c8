package granary.protocol.rows;

import granary.protocol.genesis.Volumes;

/** The span from the lowest to the highest height of one volume at which a check has missed a row. */
public final class LostHeights {
    private final Volumes volumes;
    private long lowest = Long.MAX_VALUE;
    private long highest;

    public LostHeights(Volumes volumes) {
        this.volumes = volumes;
    }

    public void add(long height) {
        lowest = Math.min(lowest, height);
        highest = Math.max(highest, height);
    }

    public boolean isEmpty() {
        return highest == 0;
    }

    public long highest() {
        return highest;
    }

    /** A volume that is lost entirely is fetched in one go with the damaged ones below it, as after the loss of a folder. */
    public long firstToFetch(long damagedFrom) {
        return highest - lowest + 1 == volumes.blocks() ? volumes.firstHeight(damagedFrom) : lowest;
    }
}
