package granary.testbed.commands;

import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.localnet.NetworkPlan;
import granary.runtime.SetupException;
import granary.testbed.campaign.Campaign;
import granary.testbed.campaign.CampaignReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "campaign",
        description = "Put fresh networks through every fault and lie, under load. See docs/campaign.md.",
        sortOptions = false)
public final class CampaignCommand implements Callable<Integer> {
    @Option(names = "--size", paramLabel = "small|full", description = "4/4/4 or 31/60/13 nodes (default: small).")
    private NetworkPlan.Size size = NetworkPlan.Size.SMALL;

    // Saves time: the short campaign passed in 2 minutes. Off because it leaves most scenarios out. Turn it on for a
    // quick check of a change. See journal/history-checker.md.
    @Option(names = "--short", description = "Only the faults that strike several layers, and the lost quorums.")
    private boolean isShort;

    @Option(names = "--only", paramLabel = "NAME", split = ",", description = "Just these parts or scenarios.")
    private @Nullable List<String> only;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Transfers a second (default: 5,000 at full size, else 500; 50 if short).")
    private Optional<Integer> rate = Optional.empty();

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "Where the report and records go.")
    private Path out;

    @Mixin
    CommonOptions common;

    @Override
    public Integer call() throws IOException {
        Path folder = out.toAbsolutePath().normalize();
        if (only != null && only.isEmpty()) {
            throw new SetupException("--only takes at least one name");
        }
        Path dir = common.givenDir().isPresent() ? common.dir() : folder.resolve("network");
        try {
            CampaignReport report = new Campaign(size, isShort, only == null ? List.of() : only, rate, dir, folder)
                    .run(common::progress);
            common.print(report.json(), report.markdown());
            return report.passed() ? ExitCode.DONE : ExitCode.REFUSED;
        } catch (TimeoutException e) {
            common.print(Map.of("error", String.valueOf(e.getMessage())), "A part could not begin: " + e.getMessage());
            return ExitCode.UNKNOWN;
        }
    }
}
