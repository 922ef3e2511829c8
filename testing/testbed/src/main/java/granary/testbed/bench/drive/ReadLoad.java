package granary.testbed.bench.drive;

import granary.client.answer.AccountReading;
import granary.protocol.transaction.Operation;
import granary.testbed.bench.measure.ReadRecord;
import granary.testbed.bench.measure.RunClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Verified reads at a steady rate, by each member in turn. Nine in ten are of the payer or the payee of that member's
 * latest saved transfer, which is where a stale answer would show.
 */
public final class ReadLoad {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final LoadDriver driver;
    private final MemberClients members;
    private final ReceiptChecker receiptChecker;
    private final RunClock clock;
    private final int accounts;
    private final SplittableRandom random = new SplittableRandom(0);
    private final List<CompletableFuture<ReadRecord>> reads = new ArrayList<>();
    private final List<Integer> readers;
    private int turn;
    private boolean stopped;

    public ReadLoad(
            LoadDriver driver, MemberClients members, ReceiptChecker receiptChecker, RunClock clock, int accounts) {
        this.driver = driver;
        this.members = members;
        this.receiptChecker = receiptChecker;
        this.clock = clock;
        this.accounts = accounts;
        readers = members.share().members();
    }

    public void start(double perSecond) {
        if (perSecond == 0) {
            return;
        }
        Thread.ofPlatform().name("readers").daemon().start(() -> {
            for (long count = 1; readUnlessStopped(); count++) {
                clock.sleepUntil((long) (count * 1e6 / perSecond));
            }
        });
    }

    public synchronized void stop() {
        stopped = true;
    }

    /** Waits until every read has been answered or has timed out. */
    public List<ReadRecord> finish() {
        stop();
        return reads.stream().map(CompletableFuture::join).toList();
    }

    private synchronized boolean readUnlessStopped() {
        if (stopped) {
            return false;
        }
        int member = nextMember();
        long account = accountFor(member);
        long sentMicros = clock.micros();
        reads.add(members.client(member)
                .account(account, TIMEOUT)
                .thenApply(reading -> answered(member, account, sentMicros, reading))
                .exceptionally(_ -> ReadRecord.unanswered(member, account, sentMicros)));
        return true;
    }

    /** Skips members that have saved nothing yet, unless none has. */
    private int nextMember() {
        for (int tried = 0; tried <= readers.size(); tried++) {
            turn = (turn + 1) % readers.size();
            if (driver.lastSavedRow(readers.get(turn)) != LoadDriver.NO_ROW) {
                break;
            }
        }
        return readers.get(turn);
    }

    private long accountFor(int member) {
        int row = driver.lastSavedRow(member);
        int draw = random.nextInt(10);
        if (row != LoadDriver.NO_ROW && draw > 0) {
            Operation.Transfer used = driver.load().transfer(row);
            if (draw <= 3 && exists(used.to())) {
                return used.to();
            }
            if (exists(used.from())) {
                return used.from();
            }
        }
        return random.nextInt(accounts);
    }

    private boolean exists(long account) {
        return account >= 0 && account < accounts;
    }

    private ReadRecord answered(int member, long account, long sentMicros, AccountReading reading) {
        long doneMicros = clock.micros();
        receiptChecker.seeSeal(reading.seal());
        if (reading.account().filter(found -> found.number() == account).isEmpty()) {
            receiptChecker.report("member " + member + " read account " + account + " and got " + reading.account());
            return ReadRecord.unanswered(member, account, sentMicros);
        }
        return new ReadRecord(
                member,
                account,
                sentMicros,
                doneMicros,
                reading.height(),
                reading.account().orElseThrow().balance());
    }
}
