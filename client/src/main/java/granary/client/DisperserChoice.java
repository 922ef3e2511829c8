package granary.client;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which dispersers to use. Members share the top few of the ranking, and all fall back in much the same order, so that
 * batches stay few and fat. This is only a habit: no answer depends on it.
 *
 * <p>A disperser is trusted for what the ledger has shown of it, never for what it says. Parcels go to the first that is
 * trusted, which is home. Without one they are dealt out among several candidates. That is a search: it sends nothing
 * twice, and since each parcel has been in one pair of hands, the first receipt names a disperser that works.
 */
final class DisperserChoice {
    /** A failed trial delays one transfer. One in this many keeps that out of the 99th percentile. */
    private static final int TRANSFERS_PER_TRIAL = 200;

    /** By the wall clock, so that all members' comparisons share their batches. */
    private static final long COMPARE_EVERY_MILLIS = 5000;

    /** Whatever struck the home may have struck the others, so only proof this fresh outlives it. */
    private static final long FRESH_MILLIS = 1500;

    private final Clock clock;
    private final Links links;
    private final List<Standing> order;
    private final int lanes;
    private final int faults;
    private long transfersSinceTrial;
    private long comparedPeriod;
    private int dealt;
    private int struckInSearch;
    private long foundMillis = LedgerClock.NEVER;

    DisperserChoice(Genesis genesis, int member, Clock clock, Links links) {
        this.clock = clock;
        this.links = links;
        List<NodeId> nodes = order(genesis, member);
        order = nodes.stream()
                .map(node -> new Standing(node, node.equals(nodes.getFirst())))
                .toList();
        lanes = genesis.preferredDispersers();
        faults = genesis.storage().faults();
    }

    /** A member's own preferred disperser, then the stand-ins, the other preferred ones, and the rest. */
    static List<NodeId> order(Genesis genesis, int member) {
        int lanes = genesis.preferredDispersers();
        var fallBacks = new ArrayList<>(genesis.fallBackDispersers());
        var order = new ArrayList<>(genesis.disperserRanking().subList(0, lanes));
        Collections.rotate(order, -(member % lanes));
        Collections.rotate(fallBacks.subList(0, lanes), -(member % lanes));
        order.addAll(1, fallBacks.subList(0, lanes));
        order.addAll(fallBacks.subList(lanes, fallBacks.size()));
        return order;
    }

    /** Null during a search. */
    @Nullable
    Standing home() {
        for (Standing standing : order) {
            if (standing.isTrusted() && links.isUsable(standing.node)) {
                return standing;
            }
        }
        return null;
    }

    /** Where the next parcel goes. Null while nobody has room for it. */
    @Nullable
    Standing next() {
        long now = clock.steadyMillis();
        Standing home = home();
        if (home != null) {
            return home.hasRoom(now) ? home : null;
        }
        int width = Math.min(faults + 1, lanes << Math.min(fruitlessRounds(), 4));
        List<Standing> candidates =
                best().limit(width).filter(candidate -> candidate.hasRoom(now)).toList();
        return candidates.isEmpty() ? null : candidates.get(Math.floorMod(dealt++, candidates.size()));
    }

    /** All that can be reached, best first. Those that were left come last, in the order in which they failed. */
    Stream<Standing> best() {
        long now = clock.steadyMillis();
        return order.stream()
                .filter(standing -> links.isUsable(standing.node))
                .sorted(Comparator.comparingLong(
                        standing -> standing.isLeft(now) ? standing.struckMillis() : LedgerClock.NEVER));
    }

    boolean isCutOff() {
        return home() == null && order.stream().noneMatch(standing -> links.isUsable(standing.node));
    }

    /** How many sets of candidates, each twice the last, this search has been through. When it is nobody's fault, it gets ever slower. */
    int fruitlessRounds() {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(1 + struckInSearch / lanes);
    }

    /** When the last search ended. */
    long foundMillis() {
        return foundMillis;
    }

    /**
     * A disperser to try with the next transfer alone, if one is due: one that we would rather use than home, or a rival
     * if saving is slow. Sending a mere copy would prove nothing, because a censor also says that it dispersed.
     */
    @Nullable
    Standing trial(boolean slow) {
        if (++transfersSinceTrial >= TRANSFERS_PER_TRIAL && home() != null) {
            transfersSinceTrial = 0;
            Optional<Standing> due = order.stream()
                    .filter(standing -> links.isUsable(standing.node))
                    .takeWhile(standing -> !standing.isTrusted())
                    .filter(standing -> standing.deservesTrial(clock.steadyMillis()))
                    .findFirst();
            if (due.isPresent()) {
                return due.get();
            }
        }
        if (slow && comparedPeriod != clock.wallMillis() / COMPARE_EVERY_MILLIS) {
            comparedPeriod = clock.wallMillis() / COMPARE_EVERY_MILLIS;
            Standing home = home();
            return home == null
                    ? null
                    : best().filter(rival -> !rival.equals(home)).findFirst().orElse(null);
        }
        return null;
    }

    void served(Standing disperser, long sentMillis, boolean trial) {
        boolean searching = home() == null;
        boolean wasTrusted = disperser.isTrusted();
        disperser.served(sentMillis, trial);
        // Those behind it get no trials, so a strike from some bad moment long ago would keep them last.
        if (!searching && !wasTrusted && disperser.equals(home())) {
            order.subList(order.indexOf(disperser), order.size()).forEach(Standing::pardon);
        }
        if (searching && disperser.isTrusted()) {
            foundMillis = clock.steadyMillis();
            // When so many fail, it is mostly the ledger that did. Members would otherwise stay scattered.
            if (struckInSearch >= lanes) {
                order.forEach(Standing::unbench);
            }
            struckInSearch = 0;
        }
    }

    void strike(Standing disperser) {
        Standing home = home();
        if (home == null) {
            struckInSearch++;
        } else if (home.equals(disperser)) {
            doubtStaleProofs();
        }
        disperser.strike(clock.steadyMillis());
    }

    /** Its link broke, or it was caught lying. */
    void lost(NodeId node) {
        for (Standing standing : order) {
            if (standing.node.equals(node)) {
                if (standing.isTrusted() && isAheadOfHome(standing)) {
                    doubtStaleProofs();
                }
                standing.bench(clock.steadyMillis());
            }
        }
    }

    /** One that we have done without is not rushed the moment that it is back. */
    void connected(NodeId node) {
        if (foundMillis != LedgerClock.NEVER) {
            order.stream()
                    .filter(standing -> standing.node.equals(node))
                    .forEach(back -> back.reconnected(clock.steadyMillis()));
        }
    }

    private boolean isAheadOfHome(Standing standing) {
        Standing home = home();
        return home == null || order.indexOf(standing) < order.indexOf(home);
    }

    private void doubtStaleProofs() {
        long now = clock.steadyMillis();
        order.stream()
                .filter(standing -> now - standing.servedThroughMillis() > FRESH_MILLIS)
                .forEach(standing -> standing.doubt(now));
    }
}
