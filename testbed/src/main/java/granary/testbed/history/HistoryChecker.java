package granary.testbed.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Checks the record that the benchmark left in a folder against every promise that such a record can show. */
public final class HistoryChecker {
    private HistoryChecker() {}

    /**
     * Returns the first few violations of each promise, and nothing if all were kept.
     *
     * @throws IOException if a file is missing or malformed
     */
    public static List<Violation> check(Path outDir) throws IOException {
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
        return findings.toList();
    }
}
