package granary.testbed.history;

import java.io.IOException;
import java.nio.file.Path;

/** Checks the record that the benchmark left in a folder against every promise that such a record can show. */
public final class HistoryChecker {
    private HistoryChecker() {}

    /** Throws if a file is missing or malformed. */
    public static Judgement check(Path outDir) throws IOException {
        var history = new History(outDir);
        var findings = new Findings();
        OneOutcome.check(history, findings);
        OneTransferToAPlace.check(history, findings);
        IdUsedOnce.check(history, findings);
        RealTimeOrder.check(history, findings);
        Replay.check(history, NothingLost.check(history, findings), findings);
        MoneyConserved.check(history.setting, findings);
        ReadYourSaves.check(history, findings);
        FreshRead.check(history, findings);
        SameRoots.check(outDir, history.setting, findings);
        NoQuorumNoSave.check(history, findings);
        SideRecord.in(outDir, history.setting).ifPresent(side -> check(history, side, findings));
        return findings.judgement();
    }

    private static void check(History history, SideRecord side, Findings findings) {
        var sightings = new SideSightings(history, side);
        sightings.checkReads(side, findings);
        var order = new TradeOrder(history, side, sightings, findings);
        var replay = new TradeReplay(history.setting, side, order, findings);
        var feeds = new RightFeeds(history, replay.records, findings);
        for (int member = 0; member < side.followedMembers; member++) {
            var feed = new Feed(member, history.setting, side, findings);
            feeds.check(feed, order.horizon);
            RightStatements.check(history.setting, side, feed, findings);
        }
    }
}
