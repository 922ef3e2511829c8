package granary.testbed.history.check;

import granary.protocol.register.Hold;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Operation;
import granary.testbed.history.input.AnsweredRead;
import granary.testbed.history.input.History;
import granary.testbed.history.input.RecordTable;
import granary.testbed.history.input.RegisterSnapshot;
import granary.testbed.history.input.RunSetting;
import granary.testbed.history.input.SendOutcome;
import granary.testbed.history.input.Sends;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;

/** Runs the saved transfers in their order, and demands each verdict and each read that the balances call for. */
public final class TransferReplay {
    private final History history;
    private final Sends sends;
    private final RunSetting setting;
    private final ViolationLog findings;
    private final PossibleBalances books;
    private final Deque<AnsweredRead> reads = new ArrayDeque<>();
    private final Deque<Doubt> doubts = new ArrayDeque<>();

    /** A transfer that may have run at any place from this height on. */
    private record Doubt(int row, long fromHeight) {}

    private TransferReplay(History history, int[] inDoubt, ViolationLog findings) {
        this.history = history;
        this.sends = history.sends;
        this.setting = history.setting;
        this.findings = findings;
        books = new PossibleBalances(setting);
        RegisterSnapshot start = setting.opening().register();
        start.all(Hold.class)
                .filter(hold -> hold.terms().expiresMillis() != Operation.PlaceHold.NEVER)
                .filter(hold -> setting.closing()
                        .map(end -> hold.terms().expiresMillis() < end.timeMillis())
                        .orElse(true))
                .forEach(hold -> books.mayGain(hold.terms().from(), hold.remaining()));
        history.reads.stream()
                .sorted(Comparator.comparingLong(AnsweredRead::height))
                .forEach(reads::add);
        Arrays.stream(inDoubt)
                .mapToObj(row -> new Doubt(
                        row,
                        history.sightings.highestBefore(history.transfers.firstSentMicros(row), sends.from[row]) + 1))
                .sorted(Comparator.comparingLong(Doubt::fromHeight))
                .forEach(doubts::add);
    }

    public static void check(History history, int[] inDoubt, ViolationLog findings) {
        new TransferReplay(history, inDoubt, findings).run();
    }

    /** Whether some balances would let it settle. */
    static boolean canMoveMoney(History history, int row) {
        Sends sends = history.sends;
        RegisterSnapshot start = history.setting.opening().register();
        return history.setting.exists(sends.from[row])
                && history.setting.exists(sends.to[row])
                && sends.from[row] != sends.to[row]
                && sends.amount[row] > 0
                && start.isSignedFor(sends.from[row])
                && start.asset(sends.from[row]).equals(start.asset(sends.to[row]))
                && start.status(sends.from[row]) == AccountStatus.OPEN
                && start.status(sends.to[row]) == AccountStatus.OPEN
                && !start.isFrozenByIssuer(sends.from[row])
                && !start.isFrozenByIssuer(sends.to[row])
                && !start.lacksConsent(sends.to[row]);
    }

    private void run() {
        for (int row : history.order) {
            judgeReadsBelow(sends.height[row]);
            admitDoubts(sends.height[row]);
            if (!isPossible(row)) {
                String payer = setting.exists(sends.from[row]) ? ", where " + books.describe(sends.from[row]) : "";
                findings.add(Promise.RIGHT_VERDICT, () -> sends.describe(row) + " is the wrong outcome" + payer);
            }
            if (sends.ending[row] == SendOutcome.SETTLED && canMoveMoney(history, row)) {
                books.settle(sends.from[row], sends.to[row], sends.amount[row]);
            }
        }
        judgeReadsBelow(RecordTable.NONE);
    }

    /** Where several reasons to refuse apply, any will do here. The side load is held to their order. */
    private boolean isPossible(int row) {
        long from = sends.from[row];
        long to = sends.to[row];
        long amount = sends.amount[row];
        if (!setting.exists(from)) {
            return sends.ending[row] == SendOutcome.UNKNOWN_ORIGIN;
        }
        RegisterSnapshot start = setting.opening().register();
        if (!start.isSignedFor(from)) {
            return sends.ending[row] == SendOutcome.WRONG_KEY;
        }
        return switch (sends.ending[row]) {
            case SETTLED ->
                canMoveMoney(history, row) && books.most(from) >= amount && books.least(to) <= Long.MAX_VALUE - amount;
            case INSUFFICIENT_FUNDS -> books.least(from) < amount;
            case OVERFLOW -> setting.exists(to) && amount > 0 && books.most(to) > Long.MAX_VALUE - amount;
            case BAD_AMOUNT -> amount <= 0;
            case UNKNOWN_ACCOUNT -> !setting.exists(to);
            case SAME_ACCOUNT -> from == to;
            case WRONG_ASSET -> setting.exists(to) && !start.asset(from).equals(start.asset(to));
            case ACCOUNT_FROZEN ->
                start.status(from) == AccountStatus.FROZEN || start.status(to) == AccountStatus.FROZEN;
            case ACCOUNT_CLOSED ->
                start.status(from) == AccountStatus.CLOSED || start.status(to) == AccountStatus.CLOSED;
            case FROZEN_BY_ISSUER -> start.isFrozenByIssuer(from) || start.isFrozenByIssuer(to);
            case NO_CONSENT -> setting.exists(to) && start.lacksConsent(to);
            case CONFLICT -> true;
            // Members sign with the payer's own key.
            case MISSING_SIGNER, WRONG_KEY, UNKNOWN_ORIGIN -> false;
            case EXPIRED, INVALID, UNKNOWN -> throw new IllegalStateException("only a saved transfer has a place");
        };
    }

    private void judgeReadsBelow(long height) {
        while (!reads.isEmpty() && reads.getFirst().height() < height) {
            AnsweredRead read = reads.removeFirst();
            admitDoubts(read.height());
            if (!setting.exists(read.account())) {
                findings.add(Promise.RIGHT_READ, () -> read + ", but there is no such account");
            } else if (!books.mayHold(read.account(), read.balance())) {
                findings.add(Promise.RIGHT_READ, () -> read + ", but " + books.describe(read.account()));
            }
        }
    }

    private void admitDoubts(long height) {
        while (!doubts.isEmpty() && doubts.getFirst().fromHeight() <= height) {
            int row = doubts.removeFirst().row();
            books.doubt(sends.from[row], sends.to[row], sends.amount[row]);
        }
    }
}
