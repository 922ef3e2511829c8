package granary.protocol.chain;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Who leads each view of one epoch, as far as the final chain shows. Every two laps are shuffled by a seed that earlier blocks give,
 * so liars cannot take the seats that will lead one after another. Before version 3 the seed never changes.
 *
 * <p>A block gives only one bit. Its leader can choose that, so j liars who give the last bits choose among 2^j orders. With whole digests
 * the last of them could try millions. A view without a final block counts as zero, which leaves its leader no third choice.
 *
 * <p>No rule of safety depends on the order. See journal/leader-order.md.
 */
public final class LeaderOrder {
    /** How many views give their bits to one seed. */
    private static final int SEED_VIEWS = 32;

    /** How many views pass between those and the first that the seed shuffles, so that their blocks are final for all by then. */
    private static final int SETTLING_VIEWS = 32;

    private final Epoch epoch;
    private final int lapViews;
    private final LeaderSchedule schedule;
    private final NavigableSet<Long> viewsWithOne = new TreeSet<>();
    private final NavigableMap<Long, List<NodeId>> laps = new TreeMap<>();

    /** Every final block that is needed has been read, up to this view. */
    private long readThroughView;

    public LeaderOrder(Epoch epoch) {
        this.epoch = epoch;
        lapViews = epoch.ordering().size();
        schedule = new LeaderSchedule(epoch.ordering(), this::seedOf);
        readThroughView = epoch.openingView();
    }

    /** Returns how many blocks below one may have had a part in choosing its leader. */
    public static int blocksBehindALeader(Epoch epoch) {
        return epoch.version() < ProtocolVersions.THIRD
                ? 0
                : 3 * epoch.ordering().size() + SETTLING_VIEWS + SEED_VIEWS;
    }

    public NodeId leaderOf(long view) {
        return laps.computeIfAbsent(view / lapViews, schedule::lap).get((int) (view % lapViews));
    }

    /** Whether the leader follows from the charter alone, as in an epoch's first laps. No two honest nodes then differ on it. */
    public boolean isPublic(long view) {
        return epoch.version() < ProtocolVersions.THIRD || seedEnd(view / lapViews) <= epoch.openingView() + 1;
    }

    /** Whether no block that has yet to be read can change the leader. */
    public boolean isSettled(long view) {
        return isPublic(view) || readThroughView >= seedEnd(view / lapViews) - 1;
    }

    /**
     * Reads the new blocks of the final chain, and returns whether a leader that was named before may now be another.
     *
     * @param lowestView the lowest whose leader is still wanted, which must never fall
     * @param finalHeader gives the header of a height below the head, or null if that is not at hand yet
     */
    public boolean follow(BlockHeader head, long lowestView, LongFunction<@Nullable BlockHeader> finalHeader) {
        if (epoch.version() < ProtocolVersions.THIRD) {
            return false;
        }
        long lowestLap = Math.max(0, lowestView) / lapViews;
        long neededFrom = seedEnd(lowestLap - 1) - SEED_VIEWS;
        laps.headMap(lowestLap).clear();
        viewsWithOne.headSet(neededFrom).clear();
        long unreadFrom = Math.max(neededFrom, readThroughView + 1);
        long usedBelow = laps.isEmpty() ? 0 : seedEnd(laps.lastKey());
        boolean changed = false;
        BlockHeader header = head;
        while (header != null && header.view() >= unreadFrom) {
            changed |=
                    (header.digest().word3() & 1) == 1 && viewsWithOne.add(header.view()) && header.view() < usedBelow;
            if (header.parentView() < unreadFrom) {
                readThroughView = head.view();
                break;
            }
            header = finalHeader.apply(header.height() - 1);
        }
        if (changed) {
            laps.clear();
        }
        return changed;
    }

    /** An odd lap avoids the start of the next one, so those two have one seed. */
    private long seedEnd(long lap) {
        return (lap % 2 == 0 ? lap - 1 : lap) * lapViews - SETTLING_VIEWS;
    }

    private Hash seedOf(long lap) {
        var ones = viewsWithOne.subSet(seedEnd(lap) - SEED_VIEWS, seedEnd(lap));
        return ones.isEmpty()
                ? epoch.network()
                : HashDomain.SHUFFLE.hash(out -> {
                    out.put(epoch.network());
                    ones.forEach(out::i64);
                });
    }
}
