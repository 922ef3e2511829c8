package granary.testbed.bench.drive;

import granary.protocol.transaction.Operation;
import granary.testbed.bench.load.IdLinks;
import granary.testbed.bench.load.Load;
import granary.testbed.bench.measure.RunClock;
import granary.testbed.bench.measure.TransferLog;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Gets the nodes and the clients compiled with real transfers, and leaves every balance exactly as it was. */
public final class WarmUp {
    private static final int MIN_WINDOW = 16;
    private static final long POLL_MICROS = 20_000;
    private static final long SECOND_MICROS = 1_000_000;
    private static final long PROGRESS_MICROS = 5_000_000;

    private final MemberClients members;
    private final ReceiptChecker receiptChecker;
    private final Duration timeout;
    private final Consumer<String> progress;

    public WarmUp(MemberClients members, ReceiptChecker receiptChecker, Duration timeout, Consumer<String> progress) {
        this.members = members;
        this.receiptChecker = receiptChecker;
        this.timeout = timeout;
        this.progress = progress;
    }

    /**
     * Times out if some transfer got no outcome, so that the balances are not known.
     *
     * @param everySecond asks the nodes what they will be asked while they are measured. A kind of message that first came at
     *     time 0 would make every JVM compile its hottest code again just then
     */
    public void run(Load thereAndBack, int accounts, double readsPerSecond, Runnable everySecond)
            throws TimeoutException {
        // About a second of load may be under way, so cold nodes that fall behind are not buried, and finish soon.
        long seconds = thereAndBack.lastMicros() / 1_000_000 + 1;
        int window = (int) Math.max(
                MIN_WINDOW,
                2L * thereAndBack.rows() / seconds / members.share().members().size());
        var log = new TransferLog(thereAndBack);
        RunClock clock = RunClock.startingNow();
        var driver = new LoadDriver(log, members, receiptChecker, clock, LoadDriver.Window.fixed(window));
        var readers = new ReadLoad(driver, members, receiptChecker, clock, accounts);
        driver.start();
        readers.start(readsPerSecond);
        for (long at = SECOND_MICROS; at < thereAndBack.lastMicros(); at += SECOND_MICROS) {
            clock.sleepUntil(at);
            everySecond.run();
            if (at % PROGRESS_MICROS == 0) {
                progress.accept("warming up, %d s: %,d due, %,d answered"
                        .formatted(at / 1_000_000, driver.due(), driver.answered()));
            }
        }
        clock.sleepUntil(thereAndBack.lastMicros() + POLL_MICROS);
        readers.stop();
        driver.stopSending();
        awaitOutcomes(driver, clock);
        readers.finish();
        settle(stillToUndo(log), window);
    }

    /**
     * Shows this machine a height above that of everything that any machine has seen saved, and moves no money: a
     * transfer to its own payer is refused, but in a block like any other.
     */
    public void mark() throws TimeoutException {
        int account = members.share().index();
        var load = new Load();
        load.add(0, new Operation.Transfer(account, account, 1));
        RunClock clock = RunClock.startingNow();
        var log = new TransferLog(load);
        var driver = new LoadDriver(log, members, receiptChecker, clock, LoadDriver.Window.fixed(MIN_WINDOW));
        driver.start();
        awaitOutcomes(driver, clock);
        if (!log.isSaved(0)) {
            throw new TimeoutException("the last transfer before time 0 is " + log.outcome(0));
        }
    }

    /** The opposite of each transfer that settled and whose own opposite did not, or the other way round. */
    static Load stillToUndo(TransferLog log) {
        Load load = log.load();
        var unmatched = new BitSet();
        for (int row = 0; row < load.rows(); row++) {
            int there = load.links().awaited(row);
            if (log.isSettled(row) && there != IdLinks.NO_ROW && log.isSettled(there)) {
                unmatched.clear(there);
            } else if (log.isSettled(row)) {
                unmatched.set(row);
            }
        }
        var undo = new Load();
        unmatched.stream()
                .mapToObj(load::transfer)
                .forEach(done -> undo.add(0, new Operation.Transfer(done.to(), done.from(), done.amount())));
        return undo;
    }

    /** In nearly empty accounts, one of these may be refused until another has brought the money back. */
    private void settle(Load transfers, int window) throws TimeoutException {
        Load left = transfers;
        while (left.rows() > 0) {
            var log = new TransferLog(left);
            RunClock clock = RunClock.startingNow();
            var driver = new LoadDriver(log, members, receiptChecker, clock, LoadDriver.Window.fixed(window));
            driver.start();
            awaitOutcomes(driver, clock);
            left = only(row -> !log.isSettled(row), left);
            if (left.rows() == log.rows()) {
                throw new TimeoutException("the warm-up could not be undone: " + log.outcome(0));
            }
        }
    }

    private static Load only(IntPredicate keep, Load load) {
        var kept = new Load();
        IntStream.range(0, load.rows()).filter(keep).forEach(row -> kept.add(0, load.transfer(row)));
        return kept;
    }

    private void awaitOutcomes(LoadDriver driver, RunClock clock) throws TimeoutException {
        long deadline = clock.micros() + timeout.toMillis() * 1000;
        while (!driver.isDone()) {
            if (clock.micros() > deadline) {
                driver.stop();
                throw new TimeoutException("warm-up transfers got no outcome in " + timeout.toSeconds() + " s");
            }
            clock.sleepUntil(clock.micros() + POLL_MICROS);
        }
        driver.stop();
    }
}
