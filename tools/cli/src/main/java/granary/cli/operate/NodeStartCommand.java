package granary.cli.operate;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.execution.index.IndexMode;
import granary.localnet.LocalNetwork;
import granary.localnet.NodeReport;
import granary.protocol.genesis.NodeId;
import granary.runtime.SetupException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code node start} command restarts one stopped node of a local network. */
@Command(name = "start", description = "Start one stopped node of the local network again.")
final class NodeStartCommand extends BaseCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final Duration EACH_ANSWER = Duration.ofMillis(500);

    @Parameters(paramLabel = "LAYER:INDEX", description = "Such as ordering:3, storage:0 or execution:1.")
    NodeId node;

    @Option(
            names = "--index",
            paramLabel = "off|keep",
            description = "Whether this executor keeps the index of entries, from now on. See docs/statements.md.")
    @Nullable
    IndexMode indexing;

    /** Waits until the node answers, but not until it is ready: that may take the return of other nodes. */
    @Override
    public Integer call() {
        try (LocalNetwork network = LocalNetwork.open(common.dir())) {
            if (indexing != null) {
                if (network.process(node).isPresent()) {
                    throw new SetupException(node + " is running. Stop it first, to change --index");
                }
                network.setIndexing(node, indexing);
            }
            boolean started =
                    !network.start(List.of(node), network.nodeProgram()).isEmpty();
            NodeReport report = firstAnswer(network, node);
            common.print(
                    StatusCommand.asJson(network.epoch().terms(), report, false),
                    "%s %s as process %d, and is %s. %s"
                            .formatted(
                                    node,
                                    started ? "has started" : "was already running",
                                    report.pid().getAsLong(),
                                    report.state(),
                                    report.detail()));
            return report.state().equals(NodeReport.UNREACHABLE) ? ExitCode.UNKNOWN : ExitCode.DONE;
        }
    }

    /** Waits for the node's first status report. Throws if its process ends instead. */
    static NodeReport firstAnswer(LocalNetwork network, NodeId node) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        NodeReport report;
        do {
            report = network.status(List.of(node), EACH_ANSWER).getFirst();
        } while (report.state().equals(NodeReport.UNREACHABLE) && System.nanoTime() - deadlineNanos < 0);
        if (report.pid().isEmpty()) {
            throw StartupWatcher.failureOf(network, node);
        }
        return report;
    }
}
