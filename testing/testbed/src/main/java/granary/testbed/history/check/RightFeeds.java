package granary.testbed.history.check;

import granary.protocol.state.Entry;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.history.input.History;
import granary.testbed.history.input.InvoiceNumbers;
import granary.testbed.history.input.RunSetting;
import granary.testbed.history.input.SendOutcome;
import granary.testbed.history.input.Sends;
import granary.testbed.history.input.SideRecord;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import granary.testbed.model.ModelState;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A feed has the entries that the receipts call for, plain and side, and no others, each following from its account's last. */
public final class RightFeeds {
    private final History history;
    private final RunSetting setting;
    private final ModelState replayed;
    private final ViolationLog findings;
    private final Set<List<Long>> inDoubt;

    /** What a receipt and the rules say of an entry. */
    private record Line(
            long height,
            int position,
            int step,
            Entry.Kind kind,
            long account,
            long counterparty,
            long amount,
            long heldAmount,
            String reference,
            Optional<TransactionKey> transaction) {
        long place() {
            return TradeOrder.place(height, position);
        }
    }

    public RightFeeds(History history, ModelState replayed, ViolationLog findings) {
        this.history = history;
        this.setting = history.setting;
        this.replayed = replayed;
        this.findings = findings;
        Sends sends = history.sends;
        inDoubt = history.transfers
                .inDoubt()
                .mapToObj(row -> List.of(sends.from[row], sends.to[row], sends.amount[row]))
                .collect(Collectors.toSet());
    }

    static SideRecord.Standing atStart(RunSetting setting, long account) {
        return setting.exists(account)
                ? new SideRecord.Standing(
                        setting.opening().balances()[setting.slot(account)],
                        setting.opening().register().held(account))
                : new SideRecord.Standing(0, 0);
    }

    public void check(JoinedFeed feed, long horizon) {
        checkChains(feed);
        long height = Math.min(horizon, feed.wholeThrough().height());
        List<Line> right = Stream.concat(
                        plainLines(feed.member),
                        replayed.entriesOfMember(feed.member).stream().map(this::line))
                .filter(line -> line.height() <= height)
                .sorted(Comparator.comparingLong(Line::place))
                .toList();
        int next = 0;
        for (Entry entry : feed.entries) {
            if (next < right.size() && line(entry).equals(right.get(next))) {
                next++;
            } else if (entry.height() <= height && !mayBeOfDoubt(entry)) {
                String instead = next < right.size() ? right.get(next).toString() : "nothing more";
                findings.add(Promise.RIGHT_FEED, () -> "a feed has " + entry + ", where the receipts give " + instead);
                return;
            }
        }
        right.stream()
                .skip(next)
                .findFirst()
                .ifPresent(missing ->
                        findings.add(Promise.RIGHT_FEED, () -> "member " + feed.member + "'s feed lacks " + missing));
    }

    private void checkChains(JoinedFeed feed) {
        var latest = new HashMap<Long, Entry>();
        for (Entry entry : feed.entries) {
            Entry last = latest.put(entry.account(), entry);
            var before = new SideRecord.Standing(entry.balance() - entry.amount(), entry.held() - entry.heldAmount());
            boolean follows = last == null
                    ? before.equals(atStart(setting, entry.account()))
                    : before.equals(new SideRecord.Standing(last.balance(), last.held()))
                            && entry.previous().equals(last.hash());
            if (!follows) {
                findings.add(
                        Promise.RIGHT_FEED,
                        () -> entry + " does not follow from " + (last == null ? "the start" : last));
            }
        }
    }

    private Stream<Line> plainLines(int member) {
        Sends sends = history.sends;
        return Arrays.stream(history.order)
                .filter(row -> sends.ending[row] == SendOutcome.SETTLED)
                .boxed()
                .flatMap(row -> Stream.of(
                        plainLine(row, sends.from[row], sends.to[row], -sends.amount[row]),
                        plainLine(row, sends.to[row], sends.from[row], sends.amount[row])))
                .filter(line -> Math.floorMod(line.account(), setting.members()) == member);
    }

    private Line plainLine(int row, long account, long counterparty, long amount) {
        Sends sends = history.sends;
        return new Line(
                sends.height[row],
                sends.position[row],
                0,
                Entry.Kind.TRANSFER,
                account,
                counterparty,
                amount,
                0,
                InvoiceNumbers.of(sends.from[row], sends.to[row], sends.amount[row]),
                Optional.empty());
    }

    /** The record has no key for a plain transfer. */
    private Line line(Entry entry) {
        return new Line(
                entry.height(),
                entry.position(),
                entry.step(),
                entry.kind(),
                entry.account(),
                entry.counterparty(),
                entry.amount(),
                entry.heldAmount(),
                entry.reference(),
                isPlain(entry) ? Optional.empty() : Optional.of(entry.transaction()));
    }

    private boolean isPlain(Entry entry) {
        return entry.kind() == Entry.Kind.TRANSFER && setting.exists(entry.account());
    }

    private boolean mayBeOfDoubt(Entry entry) {
        return isPlain(entry)
                && inDoubt.contains(
                        entry.amount() < 0
                                ? List.of(entry.account(), entry.counterparty(), -entry.amount())
                                : List.of(entry.counterparty(), entry.account(), entry.amount()));
    }
}
