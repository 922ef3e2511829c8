package granary.testbed.bench.side;

import granary.client.answer.Answer;
import granary.client.answer.WholeStateReading;
import granary.localnet.LocalNetwork;
import granary.protocol.transaction.Transaction;
import granary.testbed.bench.drive.LoadDriver;
import granary.testbed.bench.drive.MemberClients;
import granary.testbed.bench.drive.Provisioner;
import granary.testbed.bench.drive.ReceiptChecker;
import granary.testbed.bench.load.Load;
import granary.testbed.bench.measure.RunClock;
import granary.testbed.bench.measure.TransferLog;
import granary.testbed.model.ModelParameters;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;

/**
 * The trades of a {@link LienMarket} as part of the measured load: open loop, and timed from when each was due. They are
 * written down as the side load's are, so that the checker replays each by the rules.
 */
public final class LienTrades {
    private static final int WINDOW = 4096;
    private static final long POLL_MICROS = 20_000;

    private final LocalNetwork network;
    private final MemberClients members;
    private final ReceiptChecker receiptChecker;
    private final Duration timeout;
    private final LienMarket market;
    private final Load warmUp = new Load();
    private final Load measured = new Load();

    /** Trades that are being sent. */
    public final class Running {
        private final TransferLog log;
        private final RunClock clock;
        private final Optional<RecordedCalls> calls;
        private final Map<Integer, Transaction> unanswered = new ConcurrentHashMap<>();
        private final LoadDriver driver;

        private Running(Load load, int firstTrade, RunClock clock, Optional<RecordedCalls> calls) {
            this.clock = clock;
            this.calls = calls;
            log = new TransferLog(load);
            driver = new LoadDriver(
                    log, members, receiptChecker, clock, LoadDriver.Window.fixed(WINDOW), new LoadDriver.Source() {
                        @Override
                        public CompletableFuture<Transaction> sign(int row) {
                            return CompletableFuture.supplyAsync(
                                    () -> unanswered.computeIfAbsent(row, _ -> market.sign(firstTrade + row)),
                                    members.threads());
                        }

                        @Override
                        public void answered(int row, Answer answer) {
                            record(row, answer);
                        }
                    });
            driver.start();
        }

        /** Waits for the last outcome, or until its patience ends. */
        public TransferLog finish() throws IOException {
            long deadline = Math.max(clock.micros(), log.load().lastMicros()) + timeout.toMillis() * 1000;
            while (!driver.isDone() && clock.micros() < deadline) {
                clock.sleepUntil(clock.micros() + POLL_MICROS);
            }
            driver.stop();
            unanswered.forEach((row, transaction) -> record(row, new Answer.Unknown(transaction.key())));
            if (calls.isPresent()) {
                calls.get().log().close();
            }
            return log;
        }

        private void record(int row, Answer answer) {
            Transaction transaction = unanswered.remove(row);
            if (transaction != null && calls.isPresent()) {
                calls.get().told(log.load().member(row), log.sentMicros(row), transaction, answer);
            }
        }
    }

    /** Arrivals are random. In the warm-up they climb to the full rate, which they keep for its last third. */
    public LienTrades(
            LocalNetwork network,
            MemberClients members,
            ReceiptChecker receiptChecker,
            Duration timeout,
            double perSecond,
            double warmUpSeconds,
            double seconds) {
        this.network = network;
        this.members = members;
        this.receiptChecker = receiptChecker;
        this.timeout = timeout;
        long[] early = arrivals(at -> perSecond * Math.clamp(1.5 * at / warmUpSeconds, 0.05, 1), warmUpSeconds);
        long[] due = arrivals(_ -> perSecond, seconds);
        market = new LienMarket(
                network, new Provisioner(network.genesis(), members, timeout), early.length + due.length);
        Arrays.stream(early).forEach(at -> warmUp.add(at, market.grainLeg(warmUp.rows())));
        Arrays.stream(due).forEach(at -> measured.add(at, market.grainLeg(early.length + measured.rows())));
    }

    public void placeLiens() throws TimeoutException {
        market.open();
    }

    public Running warmUp() {
        return new Running(warmUp, 0, RunClock.startingNow(), Optional.empty());
    }

    /** The start is a state that nothing has changed since. */
    public Running start(RunClock clock, WholeStateReading start, Path out) throws IOException {
        var log = new SideLog(
                out, ModelParameters.of(network.epoch()), 0, start.seal().timeMillis());
        return new Running(
                measured, warmUp.rows(), clock, Optional.of(new RecordedCalls(members, receiptChecker, clock, log)));
    }

    private static long[] arrivals(DoubleUnaryOperator rateAt, double seconds) {
        var random = new SplittableRandom(1);
        return DoubleStream.iterate(
                        0, at -> at < seconds, at -> at + random.nextExponential() / rateAt.applyAsDouble(at))
                .mapToLong(at -> (long) (at * 1e6))
                .toArray();
    }
}
