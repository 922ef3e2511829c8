package granary.testbed.bench;

import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.genesis.Genesis;
import granary.runtime.SetupException;
import granary.testbed.bench.drive.ReceiptChecker;
import granary.testbed.bench.fault.ExecutedFault;
import granary.testbed.bench.fault.FaultFile;
import granary.testbed.bench.fault.FaultTarget;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.measure.ClockOffsets;
import granary.testbed.bench.measure.ReadRecord;
import granary.testbed.bench.measure.ShareLogFile;
import granary.testbed.bench.measure.SignedRoots;
import granary.testbed.bench.measure.Usage;
import granary.testbed.bench.report.RecordFiles;
import granary.testbed.bench.report.RunRecord;
import granary.testbed.bench.report.Summary;
import granary.testbed.history.HistoryChecker;
import granary.testbed.history.verdict.HistoryVerdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Joins what several load machines saw into the record of one run, and checks it. It needs no running node. */
public final class RecordMerger {
    private final Genesis genesis;
    private final NetworkPlan plan;
    private final List<ExecutedFault> faults;
    private final List<ShareRecord> shares = new ArrayList<>();
    private final List<Path> transferFiles = new ArrayList<>();

    /** @param faultsFile what was done to the nodes meanwhile, in times from time 0 */
    public RecordMerger(LocalNetwork network, List<Path> folders, Optional<Path> faultsFile) throws IOException {
        genesis = network.genesis();
        plan = network.plan();
        faults = faultsFile.map(file -> FaultFile.read(file, plan.size()::of)).orElse(List.of()).stream()
                .map(this::asExecuted)
                .toList();
        var found = new TreeMap<Integer, Map.Entry<Path, ShareRecord>>();
        for (Path folder : folders) {
            ShareRecord share = ShareRecord.read(folder);
            found.put(share.share().index(), Map.entry(folder, share));
        }
        for (Map.Entry<Path, ShareRecord> entry : found.values()) {
            transferFiles.add(ShareRecord.transfersIn(entry.getKey()));
            shares.add(entry.getValue());
        }
        requireOneWholeRun();
    }

    /** The transfers are read twice, so that they and the checker's copy need not fit in memory together. */
    public Summary writeTo(Path out, Consumer<String> progress) throws IOException {
        RecordFiles.clear(out);
        progress.accept("writing the record");
        RecordFiles.write(record(), out);
        progress.accept("checking the record");
        List<String> violations = witnessed();
        HistoryVerdict judgement = HistoryChecker.check(out);
        judgement.violations().forEach(violation -> violations.add(violation.toString()));
        progress.accept("summing up");
        var summary = new Summary(record(), violations, judgement.notJudged());
        RecordFiles.write(summary, out);
        return summary;
    }

    private void requireOneWholeRun() {
        ShareRecord first = shares.getFirst();
        if (!first.terms().network().equals(genesis.network())) {
            throw new SetupException("the load was sent to another network than the one in --dir");
        }
        for (ShareRecord other : shares) {
            if (other.share().count() != shares.size()) {
                throw new SetupException("a run needs every share, but these are " + all(ShareRecord::share));
            }
            if (!other.terms().equals(first.terms())) {
                throw new SetupException("share %s is of another run: %s, not %s"
                        .formatted(other.share(), other.terms(), first.terms()));
            }
        }
    }

    private RunRecord record() throws IOException {
        ShareRecord first = shares.getFirst();
        var start = RunRecord.Start.earliestOf(all(ShareRecord::start));
        var measured = new RunRecord.Measured(
                first.terms().loadMicros(),
                ShareLogFile.join(transferFiles),
                Optional.empty(),
                shares.stream()
                        .flatMap(share -> share.reads().stream())
                        .sorted(Comparator.comparingLong(ReadRecord::sentMicros))
                        .toList(),
                Usage.joined(all(ShareRecord::usage)),
                shares.stream().mapToLong(ShareRecord::signatures).sum(),
                shares.stream()
                        .mapToDouble(ShareRecord::meanSigningMillis)
                        .average()
                        .orElseThrow());
        var machines = new RunRecord.Machines(shares.size(), skewMicros());
        return new RunRecord(genesis, plan, first.terms().transactionBytes(), machines, start, measured, end());
    }

    /** Each machine read the balances after its own last outcome, so the newest reading comes after them all. */
    private RunRecord.End end() {
        Optional<RunRecord.Balances> balances =
                shares.stream().allMatch(share -> share.end().balances().isPresent())
                        ? shares.stream()
                                .map(share -> share.end().balances().orElseThrow())
                                .max(Comparator.comparingLong(RunRecord.Balances::height))
                        : Optional.empty();
        Usage usage = Usage.joined(all(share -> share.end().usage()));
        return new RunRecord.End(faults, shares.getFirst().end().notReady(), balances, roots(), usage, new TreeMap<>());
    }

    private List<SignedRoots.Root> roots() {
        return shares.stream()
                .flatMap(share -> share.end().roots().stream())
                .distinct()
                .toList();
    }

    private List<String> witnessed() {
        var receiptChecker = new ReceiptChecker();
        if (!RunRecord.Start.agree(all(ShareRecord::start))) {
            receiptChecker.report("the shares read different starting balances");
        }
        for (ShareRecord share : shares) {
            share.violations().forEach(receiptChecker::report);
            share.sealedRoots().forEach(receiptChecker::seeSealedRoot);
        }
        receiptChecker.seeSignedRoots(roots(), ExecutedFault.falseSignersAmong(faults));
        return new ArrayList<>(receiptChecker.violations());
    }

    private long skewMicros() {
        long worst = 0;
        for (int later = 1; later < shares.size(); later++) {
            for (ShareRecord earlier : shares.subList(0, later)) {
                OptionalLong skew = ClockOffsets.skewMicros(
                        earlier.offsets(), shares.get(later).offsets());
                worst = Math.max(worst, skew.orElse(Long.MAX_VALUE));
            }
        }
        if (worst > StartBarrier.MAX_SKEW_MICROS) {
            throw new SetupException(
                    "the load machines' clocks were not shown to agree within %d ms, so their records cannot be compared"
                            .formatted(StartBarrier.MAX_SKEW_MICROS / 1000));
        }
        return worst;
    }

    private ExecutedFault asExecuted(PlannedFault fault) {
        if (fault.target() instanceof FaultTarget.Leader) {
            throw new SetupException("say which orderer was struck, in place of " + fault.target());
        }
        long fromMicros = 1000 * fault.atMillis();
        long untilMicros = 1000 * fault.endMillis();
        return new ExecutedFault(
                fault, fault.target().candidates(genesis), fromMicros, fromMicros, untilMicros, untilMicros);
    }

    private <T> List<T> all(Function<ShareRecord, T> part) {
        return shares.stream().map(part).toList();
    }
}
