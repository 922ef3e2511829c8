package granary.testbed.bench.load;

import granary.localnet.NetworkPlan;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws accounts, uniformly or by a Zipf distribution of their popularity. */
public final class ZipfSampler {
    public enum Law {
        /** With exponent 1: the account of rank k is drawn 1/k as often as the first. */
        ZIPF,
        UNIFORM;

        /** Returns how many times an equal share of the draws fall on the member's accounts. */
        public double factorOf(int member, int accounts) {
            return this == UNIFORM ? 1 : MEMBERS * drawsOf(member + 1, MEMBERS, accounts) / drawsOf(1, 1, accounts);
        }

        private static double drawsOf(int firstRank, int step, int accounts) {
            double sum = 0;
            for (int rank = firstRank; rank <= accounts; rank += step) {
                sum += 1.0 / rank;
            }
            return sum;
        }
    }

    private static final int MEMBERS = NetworkPlan.MEMBERS;
    private static final double LOG_OF_2 = StrictMath.log(2);

    private final Law law;
    private final int[] byRank;
    private final double logOfRange;

    /** Ranks are dealt to the members in turn, so no seed gives one member several of the hottest accounts. */
    ZipfSampler(int accounts, Law law, RandomGenerator random) {
        this.law = law;
        byRank = IntStream.range(0, accounts).toArray();
        logOfRange = StrictMath.log(accounts + 1.0);
        for (int rank = accounts - 1; rank >= MEMBERS; rank--) {
            int other = rank - MEMBERS * random.nextInt(rank / MEMBERS + 1);
            int account = byRank[rank];
            byRank[rank] = byRank[other];
            byRank[other] = account;
        }
    }

    /** Proposes k with a weight of ln(1 + 1/k), and accepts it just often enough to make that 1/k. */
    int draw(RandomGenerator random) {
        if (law == Law.UNIFORM) {
            return random.nextInt(byRank.length);
        }
        while (true) {
            int rank = Math.min((int) StrictMath.exp(random.nextDouble() * logOfRange), byRank.length);
            if (random.nextDouble() * rank * StrictMath.log1p(1.0 / rank) <= LOG_OF_2) {
                return byRank[rank - 1];
            }
        }
    }

    int drawOtherThan(int account, RandomGenerator random) {
        int other = draw(random);
        while (other == account) {
            other = draw(random);
        }
        return other;
    }

    /** The share of all draws that the hottest account gets, a little overestimated. */
    double topShare() {
        return Math.min(1, 1 / logOfRange);
    }
}
