package granary.testbed.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Honest executors sign one root for each height, all the same, and the final balances were proven under it. A node
 * that was killed, wiped or rolled back is honest. One that was told to lie at any time is not.
 */
final class SameRoots {
    private final Setting setting;
    private final Findings findings;
    private final Set<String> liars;
    private final NavigableMap<Long, Signed> honest = new TreeMap<>();
    private boolean isClosingRootSigned;

    private record Signed(String node, long height, String root) {
        @Override
        public String toString() {
            return node + " signed " + root + " at height " + height;
        }
    }

    private SameRoots(Setting setting, Findings findings) {
        this.setting = setting;
        this.findings = findings;
        liars = setting.faults().stream()
                .filter(Setting.Fault::isLie)
                .flatMap(fault -> fault.nodes().stream())
                .collect(Collectors.toSet());
    }

    static void check(Path folder, Setting setting, Findings findings) throws IOException {
        var check = new SameRoots(setting, findings);
        new Table(folder.resolve("roots.csv"), "node,height,state_root")
                .forEachRow(line -> check.see(new Signed(line.text(0), line.number(1), line.text(2))));
        setting.closing().ifPresent(closing -> check.judgeClosingRoot(closing.height()));
    }

    private void see(Signed signed) {
        isClosingRootSigned |= signed.root().equals(setting.closingRoot());
        if (liars.contains(signed.node())) {
            return;
        }
        Signed first = honest.computeIfAbsent(signed.height(), _ -> signed);
        if (!first.root().equals(signed.root())) {
            findings.add(Promise.SAME_ROOTS, () -> first + ", but " + signed);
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
        }
    }
}
