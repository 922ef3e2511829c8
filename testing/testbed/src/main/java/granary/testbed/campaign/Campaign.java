package granary.testbed.campaign;

import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.runtime.SetupException;
import granary.testbed.bench.Bench;
import granary.testbed.bench.BenchOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Runs a fault campaign, from reading its options to writing its report.
 *
 * @param only names of parts or scenarios, or none for all
 * @param rate transfers a second, in place of the size's own
 * @param dir where each part's network lives while it runs
 */
public record Campaign(
        NetworkPlan.Size size, boolean isShort, List<String> only, Optional<Integer> rate, Path dir, Path out) {
    /** Small, so that the tight accounts of the load run dry all the time. */
    private static final long OPENING_BALANCE = 1_000_000;

    /** Far more than a part should need. The load stops with its last scenario. */
    private static final double MAX_LOAD_SECONDS = 1500;

    private static final long SEED = 1;
    private static final int TRANSACTION_BYTES = 500;
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private record Scale(
            int accounts,
            int rate,
            int readsPerSecond,
            int tradesPerSecond,
            double warmUpSeconds,
            Duration leastHold) {}

    /**
     * Runs the parts one after another, also after one has failed.
     *
     * @throws TimeoutException if a network never got as far as time 0
     */
    public CampaignReport run(Consumer<String> progress) throws IOException, TimeoutException {
        if (LocalNetwork.exists(dir)) {
            throw new SetupException("a campaign needs networks of its own, but " + dir + " holds one");
        }
        if (transfersPerSecond() < 1) {
            throw new SetupException("--rate must be above 0");
        }
        var verdicts = new ArrayList<GroupVerdict>();
        for (ScenarioGroup part : chosenParts()) {
            Consumer<String> news = line -> progress.accept(part.name() + ": " + line);
            var director = new ScenarioGroupRunner(part, scale().leastHold(), news);
            var bench = new Bench(benchOptions(part), Optional.of(director), news);
            GroupVerdict verdict = director.verdict(bench.run().violations());
            news.accept(verdict.failures().isEmpty() ? "passed" : "FAILED " + verdict.failures());
            verdicts.add(verdict);
            new CampaignReport(setting(), List.of(verdict)).writeTo(out.resolve(part.name()));
        }
        var report = new CampaignReport(setting(), verdicts);
        report.writeTo(out);
        return report;
    }

    private List<ScenarioGroup> chosenParts() {
        var catalogue = new ScenarioCatalogue(size);
        List<ScenarioGroup> parts = isShort ? catalogue.brief() : catalogue.whole();
        List<String> names = parts.stream()
                .flatMap(part -> Stream.concat(
                        Stream.of(part.name()), part.scenarios().stream().map(Scenario::name)))
                .toList();
        if (!names.containsAll(only)) {
            throw new SetupException("--only takes some of " + String.join(", ", names));
        }
        return parts.stream()
                .map(part -> only.isEmpty() ? part : part.only(only))
                .filter(part -> !part.scenarios().isEmpty())
                .toList();
    }

    private Scale scale() {
        if (size == NetworkPlan.Size.FULL) {
            return new Scale(2_000_000, 5000, 200, 20, 30, Duration.ofSeconds(10));
        }
        return isShort
                ? new Scale(10_000, 50, 20, 5, 2, Duration.ofSeconds(5))
                : new Scale(100_000, 500, 200, 20, 5, Duration.ofSeconds(8));
    }

    private int transfersPerSecond() {
        return rate.orElse(scale().rate());
    }

    private BenchOptions benchOptions(ScenarioGroup part) {
        Scale scale = scale();
        var network = new BenchOptions.Wishes(
                Optional.of(size),
                Optional.of(scale.accounts()),
                Optional.of(OPENING_BALANCE),
                Optional.of(NetworkPlan.Signing.EACH),
                Optional.of(true),
                false,
                UnaryOperator.identity());
        return new BenchOptions(
                dir,
                out.resolve(part.name()),
                network,
                new BenchOptions.Tangled(transfersPerSecond(), MAX_LOAD_SECONDS, SEED),
                Optional.empty(),
                Optional.empty(),
                Optional.of(scale.warmUpSeconds()),
                scale.readsPerSecond(),
                scale.tradesPerSecond(),
                0,
                TRANSACTION_BYTES,
                false,
                TIMEOUT);
    }

    private String setting() {
        return "The %s network, %,d accounts, %,d transfers, %,d trades and %,d reads a second"
                .formatted(
                        size,
                        scale().accounts(),
                        transfersPerSecond(),
                        scale().tradesPerSecond(),
                        scale().readsPerSecond());
    }
}
