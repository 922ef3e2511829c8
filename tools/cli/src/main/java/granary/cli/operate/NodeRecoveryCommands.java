package granary.cli.operate;

import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.member.ceremony.FinalitySurveyFile;
import granary.member.ceremony.RecoveryReportFile;
import granary.member.node.NodeConfig;
import granary.member.node.RecoveryNote;
import granary.ordering.vote.FinalitySurvey;
import granary.ordering.vote.JointRecovery;
import granary.ordering.vote.JointRecovery.Plan;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.VoteMark.Stamp;
import granary.protocol.verify.Verifier;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.StoppedNode;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.ReadOnlyDisk;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code node report}, {@code node survey} and {@code node recover} commands are the steps of a {@link JointRecovery}. */
final class NodeRecoveryCommands {
    private NodeRecoveryCommands() {}

    @Command(
            name = "report",
            description = {
                "Report on a stopped orderer's data, for 'node recover'.",
                "Send the file to every other orderer's operator, and keep the node stopped until you have run 'node recover'.",
                "It cancels an earlier 'node recover' after which the node has not run."
            })
    static final class Report extends BaseCommand implements Callable<Integer> {
        private static final String CANCELLED = "The earlier recovery is cancelled";

        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The orderer's TOML file.")
        Path config;

        @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write the report.")
        Path out;

        @Override
        public Integer call() {
            var orderer = StoppedOrderer.configuredIn(config);
            boolean cancelled = orderer.abandonRecovery();
            JointRecovery.Report report;
            try {
                report = orderer.report();
                RecoveryReportFile.write(orderer.genesis(), report, Instant.now(), out);
            } catch (SetupException e) {
                throw cancelled ? new SetupException(e.getMessage() + ". " + CANCELLED + " all the same", e) : e;
            }
            common.print(
                    new TreeMap<>(Map.of(
                            "node", report.node().toString(),
                            "cancelled_recovery", cancelled,
                            "certified_view", report.certifiedView(),
                            "whole", report.whole())),
                    "%s %s, and has reached view %d.%s Keep it stopped until you have run 'node recover'."
                            .formatted(
                                    report.node(),
                                    report.whole() ? "is whole" : "has lost data",
                                    report.certifiedView(),
                                    cancelled ? " " + CANCELLED + "." : ""));
            return ExitCode.DONE;
        }
    }

    @Command(
            name = "survey",
            description = {
                "Find the block on which the executors' logs end, for 'node recover'.",
                "It is needed if two thirds of the orderers have lost data. One member runs it, while all orderers are stopped."
            })
    static final class Survey extends BaseCommand implements Callable<Integer> {

        @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write the survey.")
        Path out;

        @Parameters(arity = "1..*", paramLabel = "REPORT", description = "The reports of all orderers.")
        List<Path> files;

        @Override
        public Integer call() throws InterruptedException {
            try (LedgerAccess network = LedgerAccess.open(common.dir())) {
                Genesis genesis = network.genesis();
                List<JointRecovery.Report> reports = reportsIn(files, genesis);
                // Asking brings the directory up to date.
                var _ = network.status();
                Verifier verifier = network.verifier();
                FinalitySurvey survey = new LogSurveyor(network.operator(), verifier).survey();
                Plan.FenceThrough plan = allowed(JointRecovery.plan(verifier, reports, survey));
                ChainSegment base = survey.base();
                long height = base == null ? 0 : base.last().height();
                FinalitySurveyFile.write(genesis, reports, survey, Instant.now(), out);
                List<String> ahead = survey.mayBeAhead(verifier.epoch().execution()).stream()
                        .map(NodeId::toString)
                        .toList();
                String caution = ahead.isEmpty()
                        ? ""
                        : " Keep %s stopped until ordering goes on, since a later block there could halt the ledger."
                                .formatted(String.join(", ", ahead));
                common.print(
                        new TreeMap<>(Map.of("view", plan.view(), "height", height, "keep_stopped", ahead)),
                        "Ordering can go on from block %d, after view %d. Send %s to every orderer's operator.%s"
                                .formatted(height, plan.view(), out, caution));
                return ExitCode.DONE;
            }
        }
    }

    @Command(
            name = "recover",
            description = {
                "Bring ordering back after a third or more of the orderers have lost data. Every orderer's operator runs it.",
                "Every orderer must have been stopped since its report."
                        + " See 'Recover from too many lost disks' in docs/operations.md."
            })
    static final class Recover extends BaseCommand implements Callable<Integer> {
        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The orderer's TOML file.")
        Path config;

        @Option(names = "--survey", paramLabel = "FILE", description = "What 'node survey' wrote for these reports.")
        @Nullable
        Path survey;

        @Parameters(arity = "1..*", paramLabel = "REPORT", description = "The reports of all orderers, yours included.")
        List<Path> files;

        @Override
        public Integer call() {
            var orderer = StoppedOrderer.configuredIn(config);
            Genesis genesis = orderer.genesis();
            List<JointRecovery.Report> reports = reportsIn(files, genesis);
            Plan.FenceThrough plan = allowed(
                    survey == null
                            ? JointRecovery.plan(orderer.verifier().epoch().ordering(), reports)
                            : JointRecovery.plan(
                                    orderer.verifier(),
                                    reports,
                                    FinalitySurveyFile.read(genesis, reports, Instant.now(), survey)));
            JointRecovery.Report own = reports.stream()
                    .filter(report -> report.node().equals(orderer.node()))
                    .findFirst()
                    .orElseThrow();
            if (!own.equals(orderer.report()) && !orderer.wasCutShort(own, plan)) {
                throw new SetupException("cannot recover: " + own.node()
                        + " has run, been recovered or changed since its report. Begin again with new reports");
            }
            if (plan.changes(own)) {
                orderer.fence(own, plan);
            }
            common.print(
                    new TreeMap<>(
                            Map.of("node", own.node().toString(), "view", plan.view(), "fenced", plan.changes(own))),
                    "Ordering goes on after view %d. Start %s once every other operator has told you the same view."
                            .formatted(plan.view(), own.node()));
            return ExitCode.DONE;
        }
    }

    private static List<JointRecovery.Report> reportsIn(List<Path> files, Genesis genesis) {
        return files.stream()
                .map(file -> RecoveryReportFile.read(genesis, Instant.now(), file))
                .toList();
    }

    private static Plan.FenceThrough allowed(Plan plan) {
        return switch (plan) {
            case Plan.FenceThrough allowed -> allowed;
            case Plan.Refused(String reason) -> throw new SetupException("cannot recover: " + reason);
        };
    }

    private record StoppedOrderer(NodeFiles files, Verifier verifier, NodeId node) {
        static StoppedOrderer configuredIn(Path config) {
            NodeFiles files = NodeConfig.read(config).files();
            NodeIdentity identity = files.identity();
            if (identity.self().layer() != Layer.ORDERING || !identity.isSeated()) {
                throw new SetupException(identity.self() + " is no seated orderer, and has no part in this");
            }
            return new StoppedOrderer(files, identity.verifier(), identity.self());
        }

        Genesis genesis() {
            return verifier.genesis();
        }

        JointRecovery.Report report() {
            return read(disk -> JointRecovery.Report.of(verifier.epoch(), node, disk, stampInMark()));
        }

        /**
         * The node then starts as one that has lost data. The mark
         * and the data are each changed, since either may be the only one of the two that is in its place. If neither is,
         * a write of the mark that stands in makes the absent one old. Returns whether there was a recovery.
         */
        boolean abandonRecovery() {
            boolean inMark = read(this::abandonInMark);
            boolean inData = read(JointRecovery::isArmed);
            if (inData) {
                new StoppedNode(genesis(), node, files.dataDir()).amend(JointRecovery.disarming(new SecureRandom()));
            }
            if (files.voteMark(genesis().network(), node).machineRemembersRecovery()) {
                throw new SetupException("cannot make sure that the earlier recovery of " + node
                        + " is off, since this machine's note of it could not be replaced. Do not start the node."
                        + " Make /dev/shm writable, and report again");
            }
            return inMark || inData;
        }

        /** The open disk keeps the node from starting between the look at the mark and the write. */
        private boolean abandonInMark(Disk disk) {
            Stamp marked = stampInMark();
            if (JointRecovery.isArmed(disk, marked)) {
                writeMark(JointRecovery.freshStamp(new SecureRandom()));
                return true;
            }
            boolean elsewhere = files.voteMark(genesis().network(), node).machineRemembersRecovery();
            if (elsewhere) {
                writeMark(marked);
            }
            return elsewhere;
        }

        boolean wasCutShort(JointRecovery.Report reported, Plan.FenceThrough plan) {
            return read(disk -> JointRecovery.wasCutShort(disk, stampInMark(), reported, plan));
        }

        private <T> T read(Function<Disk, T> reader) {
            Path database = ReadOnlyDisk.databaseIn(files.dataDir());
            if (database == null) {
                throw new SetupException(files.dataDir() + " holds no data. Start the node once, and stop it again");
            }
            new RecoveryNote(files, node).requireInData();
            try (var disk = ReadOnlyDisk.open(database)) {
                return reader.apply(disk);
            } catch (DiskFailedException | DiskDamagedException | UnreadableDataException | IllegalStateException e) {
                throw new SetupException("cannot read the data of " + node + ": " + e.getMessage(), e);
            }
        }

        /**
         * A missing mark is given a stamp of its own, or one report would fit every loss of the machine. An old mark
         * shows a restore, so it is given the stamp of a vote that the data lacks.
         */
        private Stamp stampInMark() {
            var random = new SecureRandom();
            return files.voteMark(genesis().network(), node)
                    .readOrReplace(JointRecovery.freshStamp(random), new Stamp(random.nextLong(), 1));
        }

        /**
         * The node counts as having lost data until the mark is written, so this can be run again if it is cut short. The
         * note follows the plan's writes, so that no copy of the data has the note without them.
         */
        void fence(JointRecovery.Report reported, Plan.FenceThrough plan) {
            Stamp fresh = JointRecovery.stampAfter(reported.marked(), plan);
            new StoppedNode(genesis(), node, files.dataDir())
                    .amend(read(disk -> JointRecovery.writes(genesis(), node, disk, plan, fresh)));
            var note = new RecoveryNote(files, node);
            if (plan.survey() != null) {
                note.write();
            }
            note.writeGuard();
            writeMark(fresh);
        }

        private void writeMark(Stamp stamp) {
            try {
                files.voteMark(genesis().network(), node).write(stamp);
            } catch (DiskFailedException e) {
                throw new SetupException(String.valueOf(e.getMessage()), e);
            }
        }
    }
}
