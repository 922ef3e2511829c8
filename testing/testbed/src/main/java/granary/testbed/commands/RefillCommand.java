package granary.testbed.commands;

import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.runtime.SetupException;
import granary.testbed.bench.fault.DiskImage;
import granary.testbed.refill.RefillTrial;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-refill",
        description =
                "Time a wiped orderer as it refills a generated chain. At full size, an hour takes 1 GB in --dir.",
        sortOptions = false)
public final class RefillCommand implements Callable<Integer> {
    private static final double MAX_HOURS = 24 * 366;

    @Option(names = "--size", paramLabel = "small|full", description = "4 or 31 orderers (default: small).")
    private NetworkPlan.Size size = NetworkPlan.Size.SMALL;

    @Option(
            names = "--hours",
            paramLabel = "N",
            description = "The chain's length, at ten blocks a second (default: 1).")
    private double hours = 1;

    @Mixin
    CommonOptions common;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!(hours >= 0.001 && hours <= MAX_HOURS)) {
            throw new SetupException("--hours must be between 0.001 and " + (int) MAX_HOURS);
        }
        Duration length =
                Duration.ofMillis(Math.round(hours * Duration.ofHours(1).toMillis()));
        Path dir = Files.createTempDirectory(Files.createDirectories(common.dir()), "refill-");
        var plan = new NetworkPlan(size, 1, 0, NetworkPlan.Signing.EACH);
        try (LocalNetwork network = LocalNetwork.create(dir, plan, Instant.now().minus(length))) {
            print(new RefillTrial(network, common::progress).run(length));
            return ExitCode.DONE;
        } catch (TimeoutException e) {
            common.print(Map.of("error", String.valueOf(e.getMessage())), "unknown: " + e.getMessage());
            return ExitCode.UNKNOWN;
        } finally {
            DiskImage.delete(dir);
        }
    }

    private void print(RefillTrial.Report report) {
        double votingSeconds = report.untilVoting().toMillis() / 1e3;
        double wholeSeconds = report.untilWhole().toMillis() / 1e3;
        long writtenBytes = report.refilled().metrics().getOrDefault("disk.written_bytes", 0L);
        var shown = new LinkedHashMap<String, Object>();
        shown.put("blocks", report.blocks());
        shown.put("voting_after_seconds", votingSeconds);
        shown.put("whole_after_seconds", wholeSeconds);
        shown.put("metrics", report.refilled().metrics());
        common.print(
                shown,
                "The wiped orderer could vote after %,.1f s, and held all %,d blocks (%,d MB) after %,.1f s."
                        .formatted(votingSeconds, report.blocks(), writtenBytes / 1_000_000, wholeSeconds));
    }
}
