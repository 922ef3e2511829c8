package granary.testbed.history;

import granary.testbed.history.check.FreshRead;
import granary.testbed.history.check.IdUsedOnce;
import granary.testbed.history.check.JoinedFeed;
import granary.testbed.history.check.MoneyConserved;
import granary.testbed.history.check.NoQuorumNoSave;
import granary.testbed.history.check.NothingLost;
import granary.testbed.history.check.OneOutcome;
import granary.testbed.history.check.OneTransferToAPlace;
import granary.testbed.history.check.ReadYourSaves;
import granary.testbed.history.check.RealTimeOrder;
import granary.testbed.history.check.RightFeeds;
import granary.testbed.history.check.RightStatements;
import granary.testbed.history.check.SameRoots;
import granary.testbed.history.check.SideProofTimes;
import granary.testbed.history.check.TradeOrder;
import granary.testbed.history.check.TradeReplay;
import granary.testbed.history.check.TransferReplay;
import granary.testbed.history.input.History;
import granary.testbed.history.input.SideRecord;
import granary.testbed.history.verdict.HistoryVerdict;
import granary.testbed.history.verdict.ViolationLog;
import java.io.IOException;
import java.nio.file.Path;

/** Checks the record that the benchmark left in a folder against every promise that such a record can show. */
public final class HistoryChecker {
    private HistoryChecker() {}

    /** Throws if a file is missing or malformed. */
    public static HistoryVerdict check(Path outDir) throws IOException {
        var history = new History(outDir);
        var findings = new ViolationLog();
        OneOutcome.check(history, findings);
        OneTransferToAPlace.check(history, findings);
        IdUsedOnce.check(history, findings);
        RealTimeOrder.check(history, findings);
        TransferReplay.check(history, NothingLost.check(history, findings), findings);
        MoneyConserved.check(history.setting, findings);
        ReadYourSaves.check(history, findings);
        FreshRead.check(history, findings);
        SameRoots.check(outDir, history.setting, findings);
        NoQuorumNoSave.check(history, findings);
        SideRecord.in(outDir, history.setting).ifPresent(side -> check(history, side, findings));
        return findings.judgement();
    }

    private static void check(History history, SideRecord side, ViolationLog findings) {
        var sightings = new SideProofTimes(history, side);
        sightings.checkReads(side, findings);
        var order = new TradeOrder(history, side, sightings, findings);
        var replay = new TradeReplay(history.setting, side, order, findings);
        var feeds = new RightFeeds(history, replay.records, findings);
        for (int member = 0; member < side.followedMembers; member++) {
            var feed = new JoinedFeed(member, history.setting, side, findings);
            feeds.check(feed, order.horizon);
            RightStatements.check(history.setting, side, feed, findings);
        }
    }
}
