package granary.testbed.history.check;

import granary.protocol.register.MemberBook;
import granary.protocol.state.Entry;
import granary.testbed.history.input.FirstProofTimes;
import granary.testbed.history.input.RunSetting;
import granary.testbed.history.input.SideRecord;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import granary.testbed.model.ModelBlockTime;
import java.util.ArrayList;
import java.util.List;

/** One member's pages, joined. Each must go on from the last, or repeat what an earlier one said. */
public final class JoinedFeed {
    final int member;
    final List<Entry> entries = new ArrayList<>();

    private final long firstSequence;
    private final List<SideRecord.Page> pages;

    /** The pages have every entry up to and including this block. */
    private ModelBlockTime wholeThrough;

    public JoinedFeed(int member, RunSetting setting, SideRecord side, ViolationLog findings) {
        this.member = member;
        firstSequence = setting.opening()
                .register()
                .all(MemberBook.class)
                .filter(book -> book.member() == member)
                .mapToLong(MemberBook::entries)
                .sum();
        pages = side.pages.stream()
                .filter(page -> page.call().member() == member)
                .toList();
        wholeThrough = new ModelBlockTime(setting.opening().height(), side.startMillis);
        for (SideRecord.Page page : pages) {
            if (!take(page)) {
                findings.add(Promise.WHOLE_FEED, () -> page.call() + " leaves a gap, repeats an entry or changes one");
                break;
            }
        }
        checkTotals(findings);
    }

    ModelBlockTime wholeThrough() {
        return wholeThrough;
    }

    private boolean take(SideRecord.Page page) {
        long index = page.cursor() - firstSequence;
        if (index < 0
                || index > entries.size()
                || page.entries().size() != Math.clamp(page.total() - page.cursor(), 0, 1024)) {
            return false;
        }
        for (Entry entry : page.entries()) {
            if (index == entries.size()) {
                entries.add(entry);
            }
            if (entry.member() != member
                    || entry.sequence() != firstSequence + index
                    || !entry.equals(entries.get((int) index++))) {
                return false;
            }
        }
        ModelBlockTime through = page.cursor() + page.entries().size() >= page.total()
                ? page.call().block()
                : new ModelBlockTime(
                        page.entries().getLast().height() - 1,
                        page.entries().getLast().timeMillis() - 1);
        wholeThrough = through.height() > wholeThrough.height() ? through : wholeThrough;
        return true;
    }

    private void checkTotals(ViolationLog findings) {
        long[] heights = entries.stream().mapToLong(Entry::height).toArray();
        for (SideRecord.Page page : pages) {
            long total = firstSequence
                    + FirstProofTimes.countBelow(heights, page.call().height() + 1);
            if (page.call().height() <= wholeThrough.height() && page.total() != total) {
                findings.add(
                        Promise.WHOLE_FEED,
                        () -> page.call() + " counts " + page.total() + " entries, but there were " + total);
            }
        }
    }
}
