package granary.testbed.bench;

import granary.localnet.NetworkPlan;
import granary.localnet.NodeProgram;
import granary.protocol.genesis.Capacity;
import granary.runtime.SetupException;
import granary.testbed.bench.fault.FaultFile;
import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.LinkFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.load.EdgeCaseLoad;
import granary.testbed.bench.load.Load;
import granary.testbed.bench.load.LoadGenerator;
import granary.testbed.bench.load.MemberShare;
import granary.testbed.bench.load.TraceFile;
import granary.testbed.bench.load.ZipfSampler;
import granary.testbed.link.LinkConditions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All that a run will do, read and checked before anything starts.
 *
 * @param loadMicros how long the load is meant to last
 * @param links how every link is while no fault slows it; empty if the run needs no emulated links
 */
record RunPlan(
        Load load, long loadMicros, double warmUpSeconds, List<PlannedFault> faults, Optional<LinkConditions> links) {
    /** Below this rate, too little code gets hot. */
    private static final double MIN_WARM_UP_RATE = 500;

    /** A capacity is this many times the rate that it is meant for, which leaves room to work off a backlog. */
    private static final double HEADROOM = 1.5;

    private static final int CAPACITY_STEP = 10_000;
    private static final long BUSIEST_SPAN_MICROS = 10_000_000;

    static RunPlan of(BenchOptions options, BenchNetwork benchNetwork, MemberShare share) {
        NetworkPlan plan = benchNetwork.plan();
        List<PlannedFault> faults =
                options.faults().map(file -> FaultFile.read(file, plan.size()::of)).orElse(List.of()).stream()
                        .flatMap(fault -> partFor(share, fault))
                        .toList();
        List<PlannedFault> onNodes = faults.stream()
                .filter(fault -> fault.target().members().isEmpty())
                .toList();
        if (!benchNetwork.isFresh()
                && (benchNetwork.network().isTrial() || !share.equals(MemberShare.ALL))
                && !onNodes.isEmpty()) {
            throw new SetupException("in a trial or a share, --faults can reach only members, and no node");
        }
        if (benchNetwork.program() == NodeProgram.PRODUCTION
                && (options.links().isPresent() || onNodes.stream().anyMatch(PlannedFault::needsSwitchboard))) {
            throw new SetupException(
                    "the nodes running in " + options.dir()
                            + " are production nodes, which cannot lie, isolate themselves or slow their links. Give another --dir");
        }
        if (!benchNetwork.isFresh()
                && (options.links().isPresent()
                        || onNodes.stream().anyMatch(fault -> fault.action() instanceof LinkFault))) {
            throw new SetupException("only a fresh network's nodes can slow their links. Give another --dir");
        }
        if (!benchNetwork.isFresh() && options.lienTradesPerSecond() > 0) {
            throw new SetupException("--lien-trades needs a fresh network. Give another --dir");
        }
        boolean slowsLinks = faults.stream().anyMatch(fault -> fault.action() instanceof LinkFault);
        Optional<LinkConditions> links =
                options.links().or(() -> Optional.of(LinkConditions.PERFECT).filter(_ -> slowsLinks));
        double warmUp = options.warmUpSeconds().orElse(plan.size() == NetworkPlan.Size.FULL ? 55.0 : 10.0);
        return switch (options.source()) {
            case BenchOptions.Recorded(var trace) -> {
                Load load = TraceFile.read(trace);
                yield new RunPlan(load, load.lastMicros(), warmUp, faults, links);
            }
            case BenchOptions.Generated(var shape, long seed, var law, var payer) -> {
                Load load = new LoadGenerator(plan.accounts(), seed, share, law)
                        .generate(shape, plan.openingBalance(), payer);
                yield new RunPlan(load, (long) (shape.seconds() * 1e6), warmUp, faults, links);
            }
            case BenchOptions.Tangled(double rate, double seconds, long seed) -> {
                Load load = new EdgeCaseLoad(plan.accounts(), plan.openingBalance(), seed).generate(rate, seconds);
                yield new RunPlan(load, (long) (seconds * 1e6), warmUp, faults, links);
            }
        };
    }

    /** A machine can strike only the members that it plays. */
    private static Stream<PlannedFault> partFor(MemberShare share, PlannedFault fault) {
        if (share.equals(MemberShare.ALL) || fault.target().members().isEmpty()) {
            return Stream.of(fault);
        }
        return fault.target().members().stream()
                .filter(share.members()::contains)
                .map(member -> new PlannedFault(
                        fault.atMillis(),
                        fault.action(),
                        new FaultTarget.MemberRange(member, member),
                        fault.durationMillis()));
    }

    RunPlan endingAt(long micros) {
        return new RunPlan(load, Math.min(loadMicros, micros), warmUpSeconds, faults, links);
    }

    /** It climbs to the load's busiest rate, as a network that has run for a while would have seen. */
    Load warmUp(NetworkPlan plan, MemberShare share, Set<Long> avoided) {
        return new LoadGenerator(plan.accounts(), -1, share, ZipfSampler.Law.ZIPF)
                .warmUp(
                        Math.max(
                                MIN_WARM_UP_RATE,
                                Math.min(busiestRate(), plan.terms().capacity() / HEADROOM)),
                        warmUpSeconds,
                        avoided);
    }

    /** Returns the standard capacity, or a greater one if the busiest ten seconds need it. */
    int fittingCapacity() {
        long needed = Math.round(HEADROOM * busiestRate() / CAPACITY_STEP) * CAPACITY_STEP;
        return Math.clamp(needed, Capacity.STANDARD_PER_SECOND, Capacity.MAX_PER_SECOND);
    }

    private double busiestRate() {
        long spanMicros = Math.clamp(loadMicros, 1_000_000, BUSIEST_SPAN_MICROS);
        int most = 0;
        for (int first = 0, last = 0; last < load.rows(); last++) {
            while (load.atMicros(last) - load.atMicros(first) > spanMicros) {
                first++;
            }
            most = Math.max(most, last - first + 1);
        }
        return most / (spanMicros / 1e6);
    }

    /** When the last fault ends, of those that end by the deadline. A fault may be written to last for ever. */
    long lastFaultEndBy(long deadlineMicros) {
        return faults.stream()
                .mapToLong(fault -> 1000 * fault.endMillis())
                .filter(end -> end <= deadlineMicros)
                .max()
                .orElse(0);
    }
}
