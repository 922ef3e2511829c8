package granary.storage.pack;

import granary.protocol.genesis.Genesis;
import granary.protocol.port.Host;

/**
 * Spreads packing out in time. All holders reach the end of a volume together, and nothing waits for its pack. So each begins
 * at a moment of its own, and takes up to half as long as a busy chain takes to fill the next volume. A node that lacks a volume
 * counts as faulty, and does not rest.
 */
final class PackingPace {
    /** The wait before packing, the writing and the checking each take at most one part in so many of a volume's ticks. */
    private static final int PARTS_OF_A_VOLUME = 4;

    /** With more volumes than one to pack, as after an upgrade, blocks and pieces are written at least this fast, and checked as fast, unless the machine is crowded. */
    private static final long BACKLOG_BYTES_PER_SECOND = 8_000_000;

    /** The longest rest after a stripe, and so the longest that a repair waits for packing. */
    private static final long MOST_REST_MILLIS = 2000;

    private final VolumeCatalogue catalogue;
    private final Host host;
    private final long tickMillis;
    private final int volumeBlocks;

    PackingPace(Genesis genesis, VolumeCatalogue catalogue, Host host) {
        this.catalogue = catalogue;
        this.host = host;
        tickMillis = genesis.timing().tickMillis();
        volumeBlocks = genesis.volumes().blocks();
    }

    /** Returns the wait of a node that had nothing to pack until now. */
    long firstWaitMillis() {
        return host.random().nextLong(1 + volumeBlocks * tickMillis / PARTS_OF_A_VOLUME);
    }

    /** Returns the rest after writing so many blocks, which have so many bytes with this node's pieces. */
    long restMillis(long blocks, long bytes) {
        if (!catalogue.lacking().isEmpty()) {
            return 0;
        }
        long usualMillis = blocks * tickMillis / PARTS_OF_A_VOLUME;
        return catalogue.toBuild().size() > 1 && !host.workers().isCrowded()
                ? Math.min(usualMillis, 1000 * bytes / BACKLOG_BYTES_PER_SECOND)
                : Math.min(usualMillis, MOST_REST_MILLIS);
    }
}
