package granary.testbed.sim.cost;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a simulated ledger runs on.
 *
 * @param roundTripMillis between two sites
 * @param megabits the rate of each link, each way
 * @param sites links are dealt out among this many, or each has its own if this is zero
 * @param lostPerMillion packets of 1,500 bytes that are lost between sites
 * @param agedAtMillis when each lossy connection is left with the window that hours of its traffic so far would have left it
 */
public record Hardware(
        int roundTripMillis, int megabits, int sites, int lostPerMillion, Sharing sharing, long agedAtMillis) {
    /** The 33 machines against which the model was checked. */
    public static final Hardware THREE_SITES = new Hardware(40, 500, 3, 1000, new Sharing.Machines());

    public static final Hardware ONE_MACHINE = new Hardware(0, 10_000, 1, 0, new Sharing.AllCores(32));

    public static final long NEVER_AGED = Long.MAX_VALUE;

    private static final int ONE_WAY_WITHIN_SITE_MICROS = 100;

    /** Which processes compete for a link or for cores. */
    public sealed interface Sharing {
        /** Every process has its own link, and every thread its own core. */
        record Nothing() implements Sharing {}

        /** Every process has its own link, and all share these cores. */
        record AllCores(int count) implements Sharing {
            public AllCores {
                if (count < 1) {
                    throw new IllegalArgumentException("a machine has at least one core");
                }
            }
        }

        /**
         * Each machine has one link. Every executor has a machine of four cores, the other nodes share 17 such machines,
         * and the clients share three of eight cores. No two preferred dispersers are on one machine.
         */
        record Machines() implements Sharing {}
    }

    public Hardware {
        if (roundTripMillis < 0 || megabits < 1 || sites < 0) {
            throw new IllegalArgumentException("a link's rate must be positive, and no other figure negative");
        }
        if (lostPerMillion < 0 || lostPerMillion > 100_000) {
            throw new IllegalArgumentException("between none and a tenth of the packets can be lost");
        }
    }

    /** Its connections stay as young as the run. */
    public Hardware(int roundTripMillis, int megabits, int sites, int lostPerMillion, Sharing sharing) {
        this(roundTripMillis, megabits, sites, lostPerMillion, sharing, NEVER_AGED);
    }

    /** A link of its own for every node and every member, as the benchmark's {@code --links} gives. */
    public static Hardware links(int roundTripMillis, int megabits) {
        return new Hardware(roundTripMillis, megabits, 0, 0, new Sharing.Nothing());
    }

    boolean areApart(int link, int other) {
        return sites == 0 ? link != other : link % sites != other % sites;
    }

    long oneWayMicros(boolean apart) {
        return Math.max(ONE_WAY_WITHIN_SITE_MICROS, apart ? roundTripMillis * 500L : 0);
    }

    /**
     * The dispersers in use, and then the other storage nodes. Clients turn to none of those, and the plain pieces fall to
     * all holders alike, so the failure of one hurts as much as that of another.
     */
    public static List<NodeId> dispersersFirst(Genesis genesis) {
        return Stream.concat(genesis.dispersers().stream(), genesis.storage().nodes().stream())
                .distinct()
                .toList();
    }
}
