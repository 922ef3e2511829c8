package granary.testbed.bench;

import granary.localnet.NetworkPlan;
import granary.member.ceremony.NetworkTerms;
import granary.protocol.transaction.Transaction;
import granary.runtime.SetupException;
import granary.testbed.bench.drive.KeyedSigning;
import granary.testbed.bench.load.LoadShape;
import granary.testbed.bench.load.ZipfSampler;
import granary.testbed.history.input.InvoiceNumbers;
import granary.testbed.link.LinkConditions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;

/**
 * What to run.
 *
 * @param links of every node and every member; empty for plain loopback
 * @param warmUpSeconds empty to choose by the network's size
 * @param tradesPerSecond of the side load, or 0 for none
 * @param lienTradesPerSecond how many trades that release a lien are measured beside the transfers
 * @param keyed whether every transfer also carries a payment key
 * @param patience how long to wait for one more outcome, once the load and the faults are over
 */
public record BenchOptions(
        Path dir,
        Path out,
        Wishes network,
        Source source,
        Optional<Path> faults,
        Optional<LinkConditions> links,
        Optional<Double> warmUpSeconds,
        double readsPerSecond,
        double tradesPerSecond,
        double lienTradesPerSecond,
        int transactionBytes,
        boolean keyed,
        Duration patience) {

    /** A signed transfer with its reference and no memo. */
    private static final int PLAIN_BYTES = 157 + InvoiceNumbers.BYTES;

    public sealed interface Source {}

    /** If there is a paying member, it alone sends all but the dumps. */
    public record Generated(LoadShape shape, long seed, ZipfSampler.Law law, OptionalInt payingMember)
            implements Source {}

    /** See {@code EdgeCaseLoad}. */
    public record Tangled(double rate, double seconds, long seed) implements Source {}

    public record Recorded(Path trace) implements Source {}

    /** What the user asked of the network. Whatever is left open is the running network's, or else the default. */
    public record Wishes(
            Optional<NetworkPlan.Size> size,
            Optional<Integer> accounts,
            Optional<Long> openingBalance,
            Optional<NetworkPlan.Signing> signing,
            Optional<Boolean> indexed,
            boolean opened,
            UnaryOperator<NetworkTerms> terms) {

        /** @param capacity for a user who has named none */
        NetworkPlan freshPlan(int capacity) {
            NetworkTerms standard = NetworkTerms.STANDARD;
            return new NetworkPlan(
                    size.orElse(NetworkPlan.Size.SMALL),
                    accounts.orElse(2_000_000),
                    openingBalance.orElse(1_000_000_000_000L),
                    signing.orElse(NetworkPlan.Signing.EACH),
                    indexed.orElse(true),
                    opened,
                    NetworkPlan.SPARE,
                    terms.apply(new NetworkTerms(
                            capacity, standard.dispersers(), standard.tickMillis(), standard.delayMillis())));
        }

        void requireMetBy(NetworkPlan running) {
            requireSame("--size", size, running.size());
            requireSame("--accounts", accounts, running.accounts());
            requireSame("--opening-balance", openingBalance, running.openingBalance());
            requireSame("--signing", signing, running.signing());
            requireSame("--index", indexed, running.indexed());
            requireSame("--opened", Optional.of(true).filter(_ -> opened), running.opened());
            if (!terms.apply(running.terms()).equals(running.terms())) {
                throw new SetupException("the running network has %s. Leave these options out, or give another --dir"
                        .formatted(running.terms().asOptions()));
            }
        }

        private static <T> void requireSame(String option, Optional<T> wished, T actual) {
            if (wished.isPresent() && !wished.get().equals(actual)) {
                throw new SetupException("the running network has %s %s. Leave that option out, or give another --dir"
                        .formatted(option, actual));
            }
        }
    }

    public BenchOptions {
        require(
                warmUpSeconds.stream().allMatch(seconds -> seconds >= 0 && seconds <= 3600),
                "--warmup must be between 0 and 3600");
        require(readsPerSecond >= 0 && readsPerSecond <= 100_000, "--reads-per-second must be between 0 and 100000");
        require(
                transactionBytes >= minBytes(keyed) && transactionBytes <= Transaction.MAX_BYTES,
                "--bytes must be between " + minBytes(keyed) + " and " + Transaction.MAX_BYTES);
        require(tradesPerSecond >= 0 && tradesPerSecond <= 1000, "--trades-per-second must be between 0 and 1000");
        require(
                lienTradesPerSecond >= 0 && lienTradesPerSecond <= 100_000,
                "--lien-trades must be between 0 and 100000");
        require(tradesPerSecond == 0 || lienTradesPerSecond == 0, "--lien-trades cannot go with --trades-per-second");
        require(patience.isPositive(), "--patience must be above 0");
    }

    /** Returns the size of a signed transfer that has no memo, and shares no signature. */
    public static int minBytes(boolean keyed) {
        return PLAIN_BYTES + (keyed ? KeyedSigning.MIN_BYTES : 0);
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new SetupException(problem);
        }
    }
}
