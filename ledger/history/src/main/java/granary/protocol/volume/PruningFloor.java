package granary.protocol.volume;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Clock;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * The one rule by which a node learns which volumes it may prune. It goes by the present holders' current notices, and stores nothing.
 *
 * <p>Once n − f holders have read a volume back, at least n − 2f honest ones have its shards and manifests, which is enough to read it.
 * More than f holders that say that they have known this include an honest one. That second way serves a node that has lost its
 * floor, while too few holders are verified.
 */
public final class PruningFloor {
    /** How often a holder repeats its notice of what it has read back. */
    public static final long REPEAT_MILLIS = 2000;

    /** A holder's notice of what it has read back counts for this long. */
    private static final long CURRENT_MILLIS = 3 * REPEAT_MILLIS;

    private record Heard(StorageMessage.ReadBack notice, long atMillis) {}

    private final Clock clock;
    private final Map<NodeId, Heard> latest = new TreeMap<>();
    private Epoch epoch;

    public PruningFloor(Epoch epoch, Clock clock) {
        this.epoch = epoch;
        this.clock = clock;
    }

    /** Returns the age below which nothing is pruned. A batch that old can no longer be ordered, whatever the charter says. */
    public static long keepMillis(Epoch epoch) {
        return Math.max(epoch.terms().pruning().keepMillis(), epoch.timing().batchLifetimeMillis());
    }

    /** Seats may have changed hands, so earlier notices count no more. */
    public void enter(Epoch next) {
        epoch = next;
        latest.clear();
    }

    public void receive(NodeId sender, StorageMessage.ReadBack notice) {
        if (sender.layer() == Layer.STORAGE && epoch.has(sender)) {
            latest.put(sender, new Heard(notice, clock.steadyMillis()));
        }
    }

    /** Returns the volume below which history may be pruned now. It may fall, and is not bounded by what this node has. */
    public long volumes() {
        Committee holders = epoch.storage();
        return epoch.terms().pruning().prunes()
                ? Math.max(namedBy(holders.quorum(), StorageMessage.ReadBack::volumes), alreadyPruned())
                : 0;
    }

    /** Returns the volume below which an honest holder may have pruned, whatever the present charter says. */
    public long alreadyPruned() {
        return namedBy(epoch.storage().faults() + 1, StorageMessage.ReadBack::floor);
    }

    /** Returns the highest number that so many current notices reach. */
    private long namedBy(int holders, ToLongFunction<StorageMessage.ReadBack> number) {
        long[] rising = latest.values().stream()
                .filter(heard -> clock.steadyMillis() - heard.atMillis() < CURRENT_MILLIS)
                .map(Heard::notice)
                .mapToLong(number)
                .sorted()
                .toArray();
        return rising.length < holders ? 0 : rising[rising.length - holders];
    }
}
