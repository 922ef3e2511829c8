package granary.testbed.history.check;

import granary.protocol.register.Account;
import granary.testbed.history.input.History;
import granary.testbed.history.input.RegisterSnapshot;
import granary.testbed.history.input.RunSetting;
import granary.testbed.history.input.SendOutcome;
import granary.testbed.history.input.Sends;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.stream.IntStream;

/**
 * The final balances are the opening ones, with every settled transfer applied once and no refused or expired one.
 *
 * <p>A transfer in doubt ran wholly or not at all. Where it is the only one that touches some account, that account's
 * final balance says which, and that may leave another alone at its other account. What remains gets a range.
 */
public final class NothingLost {
    private final Sends sends;
    private final RunSetting setting;

    /** By slot, as are the two arrays below. */
    private final long[] closing;

    private final PossibleBalances books;
    private final int[] doubtsAt;

    /** The exclusive or of the rows in doubt at each account, which is the row itself when one is left. */
    private final int[] rowsAt;

    private final BitSet undecided = new BitSet();
    private final BitSet ruledOut = new BitSet();

    private NothingLost(History history, long[] closing) {
        this.sends = history.sends;
        this.setting = history.setting;
        this.closing = closing;
        books = new PossibleBalances(history.setting);
        doubtsAt = new int[closing.length];
        rowsAt = new int[closing.length];
        Arrays.stream(history.order)
                .filter(row -> sends.ending[row] == SendOutcome.SETTLED && TransferReplay.canMoveMoney(history, row))
                .forEach(this::settle);
    }

    /** Returns the transfers in doubt that may have moved money, as far as the final balances tell. */
    public static int[] check(History history, ViolationLog findings) {
        int[] inDoubt = history.transfers
                .inDoubt()
                .filter(row -> TransferReplay.canMoveMoney(history, row))
                .toArray();
        if (history.setting.closing().isEmpty()) {
            findings.skip(Promise.NOTHING_LOST, "the final balances could not be read");
            return inDoubt;
        }
        RunSetting.Snapshot closing = history.setting.closing().get();
        if (closing.height() < history.sightings.highest()) {
            findings.add(
                    Promise.NOTHING_LOST,
                    () -> "the final balances are of height %d, but a client had seen height %d"
                            .formatted(closing.height(), history.sightings.highest()));
            return inDoubt;
        }
        var check = new NothingLost(history, closing.balances());
        check.creditExpiries(closing.register());
        check.decide(inDoubt);
        check.compare(findings);
        return Arrays.stream(inDoubt).filter(row -> !check.ruledOut.get(row)).toArray();
    }

    /** Holds that were there at the start may have expired, and that is no transfer's doing. */
    private void creditExpiries(RegisterSnapshot end) {
        setting.opening()
                .register()
                .all(Account.class)
                .forEach(account -> books.gain(account.number(), account.held() - end.held(account.number())));
    }

    private void decide(int[] inDoubt) {
        Arrays.stream(inDoubt).forEach(row -> toggleDoubt(row, 1));
        Deque<Integer> accounts = new ArrayDeque<>();
        IntStream.range(0, closing.length)
                .filter(account -> doubtsAt[account] == 1)
                .forEach(accounts::add);
        while (!accounts.isEmpty()) {
            int slot = accounts.remove();
            if (doubtsAt[slot] == 1) {
                long account = setting.accountAt(slot);
                int row = rowsAt[slot];
                if (closing[slot] == books.known(account)) {
                    ruledOut.set(row);
                } else {
                    settle(row);
                }
                toggleDoubt(row, -1);
                accounts.add(setting.slot(sends.from[row] == account ? sends.to[row] : sends.from[row]));
            }
        }
        undecided.stream().forEach(row -> books.doubt(sends.from[row], sends.to[row], sends.amount[row]));
    }

    private void compare(ViolationLog findings) {
        IntStream.range(0, closing.length)
                .filter(slot -> !setting.isTraded(setting.accountAt(slot)))
                .filter(slot -> !books.mayHold(setting.accountAt(slot), closing[slot]))
                .forEach(slot -> findings.add(
                        Promise.NOTHING_LOST,
                        () -> "by the receipts " + books.describe(setting.accountAt(slot)) + " at the end, not "
                                + closing[slot]));
    }

    private void toggleDoubt(int row, int change) {
        undecided.flip(row);
        for (long account : new long[] {sends.from[row], sends.to[row]}) {
            doubtsAt[setting.slot(account)] += change;
            rowsAt[setting.slot(account)] ^= row;
        }
    }

    private void settle(int row) {
        books.settle(sends.from[row], sends.to[row], sends.amount[row]);
    }
}
