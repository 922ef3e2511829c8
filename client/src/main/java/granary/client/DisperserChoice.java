package granary.client;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which dispersers to use. Members share the top few of the ranking, and all fall back in much the same order, so that
 * batches stay few and fat. This is only a habit: no answer depends on it.
 */
final class DisperserChoice {
    /** A failed trial delays one transfer. One in this many keeps that out of the 99th percentile. */
    private static final int TRANSFERS_PER_TRIAL = 200;

    private static final long COMPARE_EVERY_MILLIS = 5000;

    private final Links links;
    private final List<Standing> order;
    private long transfersSinceTrial;
    private long comparedMillis = LedgerClock.NEVER;

    DisperserChoice(Genesis genesis, int member, Links links) {
        this.links = links;
        order = order(genesis, member).stream().map(Standing::new).toList();
    }

    /**
     * A member's own preferred disperser, then the first fall-backs, the other preferred ones, and the rest. Whatever
     * struck the first may have struck the whole top of the ranking, so fall-backs begin far from there.
     */
    static List<NodeId> order(Genesis genesis, int member) {
        List<NodeId> ranking = genesis.disperserRanking();
        int lanes = genesis.preferredDispersers();
        int topThird = Math.max(lanes, genesis.storage().faults());
        var fallBacks = new ArrayList<>(spread(ranking.subList(topThird, ranking.size())));
        fallBacks.addAll(spread(ranking.subList(lanes, topThird)));

        var order = new ArrayList<>(ranking.subList(0, lanes));
        Collections.rotate(order, -(member % lanes));
        Collections.rotate(fallBacks.subList(0, lanes), -(member % lanes));
        order.addAll(1, fallBacks.subList(0, lanes));
        order.addAll(fallBacks.subList(lanes, fallBacks.size()));
        return order;
    }

    /** The middle one, then the middles of the two halves, and so on. */
    private static List<NodeId> spread(List<NodeId> nodes) {
        var spread = new ArrayList<NodeId>();
        var spans = new ArrayDeque<List<NodeId>>(List.of(nodes));
        while (!spans.isEmpty()) {
            List<NodeId> span = spans.removeFirst();
            if (!span.isEmpty()) {
                int middle = span.size() / 2;
                spread.add(span.get(middle));
                spans.add(span.subList(0, middle));
                spans.add(span.subList(middle + 1, span.size()));
            }
        }
        return spread;
    }

    /** Where new parcels go. Null while no disperser can be reached. */
    @Nullable
    Standing home(long nowMillis) {
        for (Standing standing : order) {
            if (!standing.isLeft(nowMillis) && links.isUsable(standing.node)) {
                return standing;
            }
        }
        return best(nowMillis).findFirst().orElse(null);
    }

    /** All that can be reached, best first. Those that were left come last, in the order in which they failed. */
    Stream<Standing> best(long nowMillis) {
        return order.stream()
                .filter(standing -> links.isUsable(standing.node))
                .sorted(Comparator.comparingLong(
                        standing -> standing.isLeft(nowMillis) ? standing.struckMillis() : LedgerClock.NEVER));
    }

    /**
     * A disperser to try with the next transfer alone, if one is due: one that we left and would rather use, or a rival
     * if saving is slow. Sending a mere copy would prove nothing, because a censor also says that it dispersed.
     */
    @Nullable
    Standing trial(long nowMillis, boolean slow) {
        if (++transfersSinceTrial >= TRANSFERS_PER_TRIAL) {
            transfersSinceTrial = 0;
            for (Standing standing : order) {
                if (!links.isUsable(standing.node)) {
                    continue;
                }
                if (standing.deservesTrial(nowMillis)) {
                    return standing;
                }
                if (!standing.isLeft(nowMillis)) {
                    break;
                }
            }
        }
        if (slow && nowMillis - comparedMillis >= COMPARE_EVERY_MILLIS) {
            comparedMillis = nowMillis;
            return best(nowMillis).skip(1).findFirst().orElse(null);
        }
        return null;
    }
}
