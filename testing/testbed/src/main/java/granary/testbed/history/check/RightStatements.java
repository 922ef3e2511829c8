package granary.testbed.history.check;

import granary.protocol.state.Entry;
import granary.testbed.history.input.RunSetting;
import granary.testbed.history.input.SideRecord;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A statement is its period's part of the member's feed, which has been held to the receipts, between the right balances. */
public final class RightStatements {
    private RightStatements() {}

    public static void check(RunSetting setting, SideRecord side, JoinedFeed feed, ViolationLog findings) {
        Map<Long, List<Entry>> byAccount = feed.entries.stream().collect(Collectors.groupingBy(Entry::account));
        for (SideRecord.Statement statement : side.statements) {
            long toMillis =
                    Math.min(statement.toMillis(), statement.call().block().timeMillis() + 1);
            long fromMillis = Math.min(statement.fromMillis(), toMillis);
            if (Math.floorMod(statement.account(), setting.members()) != feed.member
                    || toMillis > feed.wholeThrough().timeMillis() + 1) {
                continue;
            }
            List<Entry> all = byAccount.getOrDefault(statement.account(), List.of());
            List<Entry> right = all.stream()
                    .filter(entry -> entry.timeMillis() >= fromMillis && entry.timeMillis() < toMillis)
                    .toList();
            SideRecord.Standing start = RightFeeds.atStart(setting, statement.account());
            SideRecord.Standing opening = before(fromMillis, all, start);
            SideRecord.Standing closing = before(toMillis, all, start);
            if (!statement.entries().equals(right)
                    || !statement.opening().equals(opening)
                    || !statement.closing().equals(closing)) {
                findings.add(
                        Promise.RIGHT_STATEMENT,
                        () -> "%s differs from the feed, which has %d entries from %s to %s"
                                .formatted(statement.call(), right.size(), opening, closing));
            }
        }
    }

    private static SideRecord.Standing before(long timeMillis, List<Entry> entries, SideRecord.Standing start) {
        return entries.reversed().stream()
                .filter(entry -> entry.timeMillis() < timeMillis)
                .findFirst()
                .map(entry -> new SideRecord.Standing(entry.balance(), entry.held()))
                .orElse(start);
    }
}
