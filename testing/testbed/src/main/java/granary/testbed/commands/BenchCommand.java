package granary.testbed.commands;

import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TermsOptions;
import granary.localnet.NetworkPlan;
import granary.runtime.SetupException;
import granary.testbed.bench.Bench;
import granary.testbed.bench.BenchOptions;
import granary.testbed.bench.StartBarrier;
import granary.testbed.bench.load.LoadShape;
import granary.testbed.bench.load.MemberShare;
import granary.testbed.bench.load.ZipfSampler;
import granary.testbed.bench.measure.TransferLog;
import granary.testbed.bench.report.RecordFiles;
import granary.testbed.bench.report.Summary;
import granary.testbed.link.LinkConditions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = "Load a fresh network, or the running one, and check every answer. See docs/bench.md.",
        sortOptions = false)
public final class BenchCommand implements Callable<Integer> {
    @Option(names = "--size", paramLabel = "small|full", description = "4/4/4 or 31/60/13 nodes (default: small).")
    private NetworkPlan.@Nullable Size size;

    @Option(names = "--accounts", paramLabel = "N", description = "How many accounts (default: 2000000).")
    private @Nullable Integer accounts;

    @Option(names = "--opening-balance", paramLabel = "N", description = "Of each account (default: 10^12).")
    private @Nullable Long openingBalance;

    @Option(
            names = "--signing",
            paramLabel = "each|shared",
            description = "A key for each account, or for each member (default: each).")
    private NetworkPlan.@Nullable Signing signing;

    @Option(
            names = "--index",
            negatable = true,
            description = "Have executors keep the index of entries, as those of 'up' do (default: on).")
    private @Nullable Boolean indexed;

    // Measures accounts as a live ledger gets them. Off because they must all be opened before the load starts. Turn it
    // on to compare them with founded ones. It is not meant to gain speed. See journal/one-register.md.
    @Option(names = "--opened", description = "Open the accounts by transactions, in place of founding them.")
    private boolean opened;

    @Mixin
    TermsOptions terms;

    @Option(names = "--rate", paramLabel = "N", description = "Generated transfers a second (default: 1000).")
    private @Nullable Double rate;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Of the generated load (default: 30).")
    private @Nullable Double duration;

    @Option(names = "--seed", paramLabel = "S", description = "Of the generated load (default: 1).")
    private long seed = 1;

    @Option(names = "--popularity", paramLabel = "zipf|uniform", description = "Of payers and payees (default: zipf).")
    private ZipfSampler.Law popularity = ZipfSampler.Law.ZIPF;

    @Option(
            names = "--paying-member",
            paramLabel = "M",
            description = "This member alone sends the whole rate, through one client.")
    private @Nullable Integer payingMember;

    @Option(
            names = "--lien-trades",
            paramLabel = "N",
            description =
                    "Trades a second, measured beside the transfers, of four legs and three signers that release a lien.")
    private double lienTradesPerSecond;

    @Option(
            names = "--burst",
            paramLabel = "AT:SECONDS:RATE",
            description = "Another rate for a while. May be repeated.")
    private List<String> bursts = new ArrayList<>();

    @Option(
            names = "--dump",
            paramLabel = "AT:MEMBER:COUNT",
            description = "A member hands over many transfers at once. May be repeated.")
    private List<String> dumps = new ArrayList<>();

    @Option(
            names = "--trace",
            paramLabel = "FILE",
            description = "A recorded load instead: at_us,id,from,to,amount,after.")
    private @Nullable Path trace;

    @Option(names = "--faults", paramLabel = "FILE", description = "Faults to inject: at_ms,action,target,duration_ms.")
    private @Nullable Path faults;

    @Option(
            names = "--links",
            paramLabel = "RTT_MS:MBIT",
            description = "Give every node and every member a link with this round trip, and this rate each way.")
    private @Nullable String links;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Before time 0 (default: 10, or 55 at full size).")
    private @Nullable Double warmUp;

    @Option(names = "--reads-per-second", paramLabel = "N", description = "Verified reads (default: 200).")
    private double readsPerSecond = 200;

    @Option(
            names = "--trades-per-second",
            paramLabel = "N",
            description = "A side load of trades, holds, account changes, feeds and statements (default: none).")
    private double tradesPerSecond;

    @Option(names = "--bytes", paramLabel = "N", description = "The size of each signed transaction (default: 500).")
    private int bytes = 500;

    @Option(
            names = "--keyed",
            description = "Every transfer also carries a payment key, checked and cached as a gateway's.")
    private boolean keyed;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            description = "After the load and the faults, give up when no outcome comes for this long (default: 180).")
    private int timeoutSeconds = 180;

    @Option(
            names = "--share",
            paramLabel = "I/N",
            description = "Be the Ith of N load machines. 'merge' joins and checks what they write.")
    private @Nullable String share;

    @Option(names = "--start-at", paramLabel = "SECONDS", description = "With --share: time 0, as Unix time.")
    private @Nullable Long startAt;

    @Option(names = "--out", paramLabel = "DIR", description = "Where the files go (default: bench-out).")
    private Path out = Path.of("bench-out");

    @Mixin
    CommonOptions common;

    @Override
    public Integer call() throws IOException {
        var bench = new Bench(options(), common::progress);
        try {
            return share == null && startAt == null ? report(bench.run(), out, common) : playShare(bench);
        } catch (TimeoutException e) {
            common.print(Map.of("error", String.valueOf(e.getMessage())), "The run could not begin: " + e.getMessage());
            return ExitCode.UNKNOWN;
        }
    }

    private int playShare(Bench bench) throws IOException, TimeoutException {
        if (share == null || startAt == null) {
            throw new SetupException("--share and --start-at go together");
        }
        TransferLog log = bench.run(new StartBarrier(MemberShare.parse(share), Instant.ofEpochSecond(startAt)));
        long saved = IntStream.range(0, log.rows()).filter(log::isSaved).count();
        common.print(
                new TreeMap<>(Map.of("offered", log.rows(), "saved", saved)),
                "Share %s saved %,d of %,d transfers. Nothing is checked until ./granary merge has every share's --out."
                        .formatted(share, saved, log.rows()));
        return ExitCode.DONE;
    }

    static int report(Summary summary, Path out, CommonOptions common) {
        common.print(summary.json(), summary.forPeople() + "\nReport: " + out.resolve(RecordFiles.REPORT));
        if (!summary.violations().isEmpty()) {
            return ExitCode.REFUSED;
        }
        return summary.hasBalances() ? ExitCode.DONE : ExitCode.UNKNOWN;
    }

    private BenchOptions options() {
        var wishes = new BenchOptions.Wishes(
                Optional.ofNullable(size),
                Optional.ofNullable(accounts),
                Optional.ofNullable(openingBalance),
                Optional.ofNullable(signing),
                Optional.ofNullable(indexed),
                opened,
                terms::givenOr);
        return new BenchOptions(
                common.dir(),
                out.toAbsolutePath().normalize(),
                wishes,
                source(),
                Optional.ofNullable(faults),
                Optional.ofNullable(links).map(LinkConditions::parse),
                Optional.ofNullable(warmUp),
                readsPerSecond,
                tradesPerSecond,
                lienTradesPerSecond,
                bytes,
                keyed,
                Duration.ofSeconds(timeoutSeconds));
    }

    private BenchOptions.Source source() {
        if (trace != null) {
            if (rate != null || duration != null || !bursts.isEmpty() || !dumps.isEmpty()) {
                throw new SetupException("--trace takes the place of --rate, --duration, --burst and --dump");
            }
            return new BenchOptions.Recorded(trace);
        }
        var shape = new LoadShape(
                Objects.requireNonNullElse(rate, 1000.0),
                Objects.requireNonNullElse(duration, 30.0),
                bursts.stream().map(LoadShape.Burst::parse).toList(),
                dumps.stream().map(LoadShape.Dump::parse).toList());
        return new BenchOptions.Generated(
                shape, seed, popularity, payingMember == null ? OptionalInt.empty() : OptionalInt.of(payingMember));
    }
}
