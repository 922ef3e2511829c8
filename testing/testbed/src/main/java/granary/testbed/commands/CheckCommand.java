package granary.testbed.commands;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.runtime.SetupException;
import granary.testbed.history.HistoryChecker;
import granary.testbed.history.verdict.HistoryVerdict;
import granary.testbed.history.verdict.HistoryViolation;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Judge the record that a benchmark left against the promises.")
public final class CheckCommand extends BaseCommand implements Callable<Integer> {

    @Parameters(paramLabel = "FOLDER", description = "The benchmark's --out.")
    private Path folder;

    @Override
    public Integer call() {
        HistoryVerdict judgement = judge();
        List<String> violations =
                judgement.violations().stream().map(HistoryViolation::toString).toList();
        var lines = new ArrayList<>(violations.isEmpty() ? List.of("The record breaks no promise.") : violations);
        judgement.notJudged().forEach(skipped -> lines.add("NOT JUDGED: " + skipped));
        common.print(
                new TreeMap<>(Map.of(
                        "violations",
                        violations.size(),
                        "violation_details",
                        violations,
                        "not_judged",
                        judgement.notJudged())),
                String.join("\n", lines));
        return violations.isEmpty() ? ExitCode.DONE : ExitCode.REFUSED;
    }

    private HistoryVerdict judge() {
        try {
            return HistoryChecker.check(folder);
        } catch (NoSuchFileException e) {
            throw new SetupException("there is no file " + e.getFile());
        } catch (IOException e) {
            throw new SetupException("cannot read the record: " + e.getMessage());
        }
    }
}
