package granary.testbed.sim;

import granary.protocol.genesis.Layer;

/** How many nodes each layer has. */
public record NetworkSize(int ordering, int storage, int execution) {
    public static final NetworkSize SMALL = new NetworkSize(4, 4, 4);
    public static final NetworkSize FULL = new NetworkSize(31, 60, 13);

    public int of(Layer layer) {
        return switch (layer) {
            case ORDERING -> ordering;
            case STORAGE -> storage;
            case EXECUTION -> execution;
        };
    }

    @Override
    public String toString() {
        return ordering + "/" + storage + "/" + execution;
    }
}
