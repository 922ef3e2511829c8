package granary.testbed.commands;

import granary.localnet.NetworkPlan;
import granary.protocol.genesis.Capacity;
import granary.runtime.SetupException;
import granary.testbed.bench.fault.FaultFile;
import granary.testbed.bench.load.LoadShape;
import granary.testbed.bench.load.ZipfSampler;
import granary.testbed.link.LinkConditions;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Costs;
import granary.testbed.sim.cost.Hardware;
import granary.testbed.sim.load.LoadPlan;
import granary.testbed.sim.load.LoadRun;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which {@code sim} measures waits under load, instead of searching for violations. */
final class SimLoadOptions {
    @Option(
            names = "--load",
            required = true,
            paramLabel = "N",
            description = "Transfers a second, from 45 members to 31/60/13 nodes, or to 4/4/4 with --size small.")
    int rate;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "How long the load lasts (default: 40).")
    int seconds = 40;

    @Option(
            names = "--burst",
            paramLabel = "AT:SECONDS:RATE",
            description = "Another rate for a while. May be repeated.")
    List<String> bursts = new ArrayList<>();

    @Option(
            names = "--popularity",
            paramLabel = "zipf|uniform",
            description = "Members' shares, as in bench (default: uniform).")
    ZipfSampler.Law popularity = ZipfSampler.Law.UNIFORM;

    @Option(
            names = "--drain",
            paramLabel = "SECONDS",
            description = "How much longer to wait for answers (default: 240).")
    int drainSeconds = LoadPlan.USUAL_DRAIN_SECONDS;

    @Option(
            names = "--links",
            paramLabel = "RTT_MS:MBIT",
            description = "Each node's and each member's link (default: 0:10000).")
    String links = "0:10000";

    @Option(
            names = "--sites",
            paramLabel = "N",
            description = "The round trip and the loss apply only between this many sites (default: between all).")
    int sites;

    @Option(names = "--loss", paramLabel = "PERCENT", description = "Packets lost (default: 0).")
    double lossPercent;

    // Old connections send a sudden large block in several flights. Off so that figures compare with earlier ones. Turn
    // it on
    // to judge an attack. See journal/leader-order.md.
    @Option(names = "--aged-links", description = "Losses have narrowed each TCP window to what the calm load needs.")
    boolean agedLinks;

    @Option(names = "--cores", paramLabel = "N", description = "All processes share this many (default: no limit).")
    @Nullable
    Integer cores;

    // Models the 33 real machines: under delay-ramp.csv the worst p99 was 7 to 12 s with it and 2.5 s without, against
    // a real 21.6 s. Off because a deployment gives each node a machine. Turn it on to compare with those runs. See
    // journal/simulated-costs.md.
    @Option(
            names = "--shared-machines",
            description = "The processes share 33 machines, each with one link and its own cores.")
    boolean sharedMachines;

    @Option(names = "--signing", paramLabel = "HOW", description = "each (the default), or shared.")
    NetworkPlan.Signing signing = NetworkPlan.Signing.EACH;

    @Option(
            names = "--weight",
            paramLabel = "N",
            description = "Transfers that each simulated transaction stands for, 1 to 16 (default: 1).")
    int weight = LoadPlan.USUAL_WEIGHT;

    @Option(
            names = "--dispersers",
            paramLabel = "N",
            description = "Storage nodes that disperse for the members; 0 puts each in its own lane (default: 9).")
    int dispersers = Capacity.STANDARD_DISPERSERS;

    @Option(names = "--faults", paramLabel = "FILE", description = "A faults file, as for bench.")
    @Nullable
    Path faults;

    // Makes kills as harsh as a power cut: with power-loss.csv the worst p99 was 32 to 105 s, against a real 90 and 195
    // s. Off because a kill in a faults file means SIGKILL. Turn it on to model lost power. See
    // journal/simulated-costs.md.
    @Option(names = "--power-loss", description = "A kill loses what was not synced, and closes no connection.")
    boolean powerLoss;

    @Option(
            names = "--search",
            paramLabel = "SECONDS",
            description =
                    "Search this long, by the wall clock, for the attack that makes an honest member wait longest.")
    @Nullable
    Integer searchSeconds;

    @Option(names = "--out", paramLabel = "DIR", description = "Where --search keeps each attack and its report.")
    @Nullable
    Path out;

    LoadPlan plan(long seed, NetworkSize size) {
        LinkConditions link = LinkConditions.parse(links);
        try {
            var hardware = new Hardware(
                    2 * link.delayMicros() / 1000,
                    link.megabits(),
                    sites,
                    (int) Math.round(lossPercent * 10_000),
                    sharing(),
                    agedLinks ? LoadRun.ZERO_AT_MILLIS : Hardware.NEVER_AGED);
            return new LoadPlan(
                    seed,
                    size,
                    hardware,
                    signing == NetworkPlan.Signing.EACH ? Costs.SIGNING_EACH : Costs.SIGNING_SHARED,
                    rate,
                    seconds,
                    weight,
                    drainSeconds,
                    faults == null ? List.of() : FaultFile.read(faults, size::of),
                    powerLoss,
                    dispersers,
                    bursts.stream().map(LoadShape.Burst::parse).toList(),
                    popularity);
        } catch (IllegalArgumentException e) {
            throw new SetupException(String.valueOf(e.getMessage()), e);
        }
    }

    private Hardware.Sharing sharing() {
        if (cores == null) {
            return sharedMachines ? new Hardware.Sharing.Machines() : new Hardware.Sharing.Nothing();
        }
        if (sharedMachines) {
            throw new SetupException("--cores is for one machine, and --shared-machines for 33");
        }
        return new Hardware.Sharing.AllCores(cores);
    }
}
