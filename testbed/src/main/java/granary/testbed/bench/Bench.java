package granary.testbed.bench;

import granary.runtime.SetupException;
import granary.testbed.bench.drive.Members;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.fault.Switchboard;
import granary.testbed.bench.load.Share;
import granary.testbed.bench.measure.TransferLog;
import granary.testbed.bench.report.RecordFiles;
import granary.testbed.bench.report.RunRecord;
import granary.testbed.bench.report.Summary;
import granary.testbed.history.HistoryChecker;
import granary.testbed.history.Judgement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A benchmark from its options to its files. */
public final class Bench {
    private final BenchOptions options;
    private final Optional<Director> director;
    private final Consumer<String> progress;
    private volatile @Nullable Run run;

    public Bench(BenchOptions options, Consumer<String> progress) {
        this(options, Optional.empty(), progress);
    }

    public Bench(BenchOptions options, Optional<Director> director, Consumer<String> progress) {
        this.options = options;
        this.director = director;
        this.progress = progress;
    }

    /**
     * Runs it, writes its files, and leaves nothing behind of a network that it started.
     *
     * @throws SetupException for bad input, before anything has started
     * @throws TimeoutException if the network never got as far as time 0
     */
    public Summary run() throws TimeoutException, IOException {
        RunRecord record;
        try (Venue venue = Venue.choose(options)) {
            progress.accept("preparing the load");
            Programme programme = Programme.of(options, venue, Share.ALL);
            RecordFiles.clear(options.out());
            var onInterrupt = new Thread(() -> leave(venue), "bench-cleanup");
            Runtime.getRuntime().addShutdownHook(onInterrupt);
            try {
                record = perform(programme, venue);
                director.ifPresent(present -> present.inspect(venue.network(), record));
            } finally {
                leave(venue);
                forget(onInterrupt);
            }
        }
        return judge(record);
    }

    /** Plays one share of the load on a running network, and writes what {@link Merge} needs. Returns its own log. */
    public TransferLog run(Rendezvous rendezvous) throws TimeoutException, IOException {
        try (Venue venue = Venue.choose(options)) {
            if (venue.isFresh()
                    || options.tradesPerSecond() > 0
                    || !(options.source() instanceof BenchOptions.Generated)) {
                throw new SetupException(
                        "--share needs a network that is running in --dir, a generated load, and no --trades-per-second");
            }
            progress.accept("preparing the load");
            Programme programme = Programme.of(options, venue, rendezvous.share());
            ShareRecord.clear(options.out());
            var switchboard = new Switchboard(venue.network()::dataDir);
            try (Members members = members(programme, venue, rendezvous.share(), switchboard)) {
                var share = new Run(options, programme, director, venue, members, switchboard, progress);
                share.perform(rendezvous).write(share.log(), options.out());
                return share.log();
            }
        }
    }

    private Members members(Programme programme, Venue venue, Share share, Switchboard switchboard) {
        return new Members(
                venue.network(),
                share,
                options.transactionBytes(),
                programme.links(),
                PlannedFault.lyingMembersAmong(
                        director.map(Director::repertoire).orElse(programme.faults())),
                switchboard);
    }

    private RunRecord perform(Programme programme, Venue venue) throws TimeoutException, IOException {
        progress.accept(venue.isFresh() ? "starting a fresh network" : "using the network running in " + options.dir());
        venue.open(programme.links());
        var switchboard = new Switchboard(venue.network()::dataDir);
        try (Members members = members(programme, venue, Share.ALL, switchboard)) {
            var started = new Run(options, programme, director, venue, members, switchboard, progress);
            run = started;
            return started.perform();
        }
    }

    /** A network that was running before gets its nodes back. A fresh one is about to go, faults and all. */
    private void leave(Venue venue) {
        Run started = run;
        try (venue) {
            if (started != null && !venue.isFresh()) {
                started.endFaults();
            }
        }
    }

    private Summary judge(RunRecord record) throws IOException {
        progress.accept("writing and checking the record");
        RecordFiles.write(record, options.out());
        List<String> violations = new ArrayList<>(Objects.requireNonNull(run).violations());
        Judgement judgement = HistoryChecker.check(options.out());
        judgement.violations().forEach(violation -> violations.add(violation.toString()));
        var summary = new Summary(record, violations, judgement.notJudged());
        RecordFiles.write(summary, options.out());
        return summary;
    }

    private static void forget(Thread shutdownHook) {
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The process is exiting, and the hook has its turn.
        }
    }
}
