package granary.testbed.commands;

import granary.cli.terminal.BaseCommand;
import granary.localnet.LocalNetwork;
import granary.runtime.SetupException;
import granary.testbed.bench.RecordMerger;
import granary.testbed.bench.report.Summary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Join the shares of a benchmark that several machines ran, and check them.")
public final class MergeCommand extends BaseCommand implements Callable<Integer> {

    @Parameters(arity = "1..*", paramLabel = "FOLDER", description = "The --out of each share.")
    private List<Path> shares = new ArrayList<>();

    @Option(
            names = "--faults",
            paramLabel = "FILE",
            description = "What was done to the nodes meanwhile, lies above all: at_ms,action,target,duration_ms.")
    private @Nullable Path faults;

    @Option(names = "--out", paramLabel = "DIR", description = "Where the files go (default: bench-out).")
    private Path out = Path.of("bench-out");

    @Override
    public Integer call() {
        try (LocalNetwork network = LocalNetwork.open(common.dir())) {
            Summary summary =
                    new RecordMerger(network, shares, Optional.ofNullable(faults)).writeTo(out, common::progress);
            return BenchCommand.report(summary, out, common);
        } catch (IOException e) {
            throw new SetupException("cannot merge the shares: " + e, e);
        }
    }
}
