package granary.testbed.history.check;

import granary.testbed.history.input.RecordTable;
import granary.testbed.history.input.RunSetting;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Honest executors sign one root for each height, all the same, and the final balances were proven under it. A node
 * that was killed, wiped or rolled back is honest. So is one that told some other lie: only one that was told to
 * sign false roots, at any time, is excused.
 */
public final class SameRoots {
    private final RunSetting setting;
    private final ViolationLog findings;
    private final Set<String> liars;
    private final NavigableMap<Long, Signed> honest = new TreeMap<>();
    private boolean isAnyRootSigned;
    private boolean isClosingRootSigned;

    private record Signed(String node, long height, String root) {
        @Override
        public String toString() {
            return node + " signed " + root + " at height " + height;
        }
    }

    private SameRoots(RunSetting setting, ViolationLog findings) {
        this.setting = setting;
        this.findings = findings;
        liars = setting.faults().stream()
                .filter(RunSetting.Fault::falsifiesRoots)
                .flatMap(fault -> fault.nodes().stream())
                .collect(Collectors.toSet());
    }

    public static void check(Path folder, RunSetting setting, ViolationLog findings) throws IOException {
        var check = new SameRoots(setting, findings);
        new RecordTable(folder.resolve("roots.csv"), "node,height,state_root")
                .forEachRow(line -> check.see(new Signed(line.text(0), line.number(1), line.text(2))));
        check.judgeEnd();
    }

    private void see(Signed signed) {
        isAnyRootSigned = true;
        isClosingRootSigned |= signed.root().equals(setting.closingRoot());
        if (liars.contains(signed.node())) {
            return;
        }
        Signed first = honest.computeIfAbsent(signed.height(), _ -> signed);
        if (!first.root().equals(signed.root())) {
            findings.add(Promise.SAME_ROOTS, () -> first + ", but " + signed);
        }
    }

    /** Executors that gave the final balances were answering, so a record with no root at all is then a broken one. */
    private void judgeEnd() {
        if (!isAnyRootSigned && setting.closing().isPresent()) {
            findings.add(Promise.SAME_ROOTS, () -> "the final balances were read, but roots.csv has no root at all");
        } else if (honest.isEmpty()) {
            findings.skip(Promise.SAME_ROOTS, "no honest executor said what it had signed");
        } else {
            setting.closing().ifPresent(closing -> judgeClosingRoot(closing.height()));
        }
    }

    /** The record may stop short of that height, if the executors did not answer at the end. That proves nothing. */
    private void judgeClosingRoot(long height) {
        Signed there = honest.get(height);
        boolean isWrong = there != null
                ? !there.root().equals(setting.closingRoot())
                : honest.higherKey(height) != null && !isClosingRootSigned;
        if (isWrong) {
            findings.add(
                    Promise.SAME_ROOTS,
                    () -> "the final balances are under %s, which no honest executor signed at height %d"
                            .formatted(setting.closingRoot(), height));
        } else if (there == null) {
            findings.skip(Promise.SAME_ROOTS, "the final root, since no honest executor gave one for height " + height);
        }
    }
}
