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
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OperatorMessage.LastFinal;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.VoteMark.Stamp;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.StoppedNode;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.ReadOnlyDisk;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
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

        // Lets a whole disk count in a joint recovery although its vote mark is lost. Off because nothing can check the
        // claim, and a false one can lose saved transfers. Turn it on only if you know that the data was never
        // restored. There is no gain to measure. See journal/bugs/B40-restore-from-backups.md.
        @Option(
                names = "--never-restored",
                description =
                        "Vouch that only the vote mark was lost: the data is the very data on which the orderer last voted."
                                + " If that is untrue, saved transfers can be lost.")
        boolean vouches;

        @Override
        public Integer call() {
            var orderer = StoppedOrderer.configuredIn(config);
            boolean cancelled = orderer.abandonRecovery();
            JointRecovery.Report report;
            try {
                report = writeReport(orderer);
            } catch (SetupException e) {
                throw cancelled ? new SetupException(e.getMessage() + ". " + CANCELLED + " all the same", e) : e;
            }
            common.print(
                    new TreeMap<>(Map.of(
                            "node", report.node().toString(),
                            "cancelled_recovery", cancelled,
                            "certified_view", report.certifiedView(),
                            "vouched", report.vouched(),
                            "whole", report.whole())),
                    "%s %s, and has reached view %d.%s Keep it stopped until you have run 'node recover'."
                            .formatted(
                                    report.node(),
                                    report.whole() ? "is whole" : report.vouched() ? "is vouched for" : "has lost data",
                                    report.certifiedView(),
                                    cancelled ? " " + CANCELLED + "." : ""));
            return ExitCode.DONE;
        }

        private JointRecovery.Report writeReport(StoppedOrderer orderer) {
            JointRecovery.Report report = orderer.report(vouches);
            if (vouches && !report.vouched() && !report.whole()) {
                throw new SetupException("cannot vouch for " + report.node()
                        + ": its data records a loss, or its vote mark is there and is old or does not match the data");
            }
            RecoveryReportFile.write(orderer.genesis(), report, Instant.now(), out);
            return report;
        }
    }

    @Command(
            name = "survey",
            description = {
                "Ask every storage node and executor for the last final block that it saw, for 'node recover'.",
                "It is needed if two thirds of the orderers have lost data. One member runs it, while all orderers are stopped."
            })
    static final class Survey extends BaseCommand implements Callable<Integer> {
        /** A node answers only once it has found its links to the orderers broken, which may take 10 s. */
        private static final Duration TIMEOUT = Duration.ofSeconds(60);

        @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write the survey.")
        Path out;

        @Parameters(arity = "1..*", paramLabel = "REPORT", description = "The reports of all orderers.")
        List<Path> files;

        @Override
        public Integer call() {
            try (LedgerAccess network = LedgerAccess.open(common.dir())) {
                Genesis genesis = network.genesis();
                List<JointRecovery.Report> reports = reportsIn(files, genesis);
                FinalitySurvey survey = ask(network);
                Plan.FenceThrough plan = allowed(JointRecovery.plan(genesis, reports, survey));
                FinalitySurveyFile.write(genesis, reports, survey, Instant.now(), out);
                common.print(
                        Map.of("view", plan.view()),
                        "Ordering can go on after view %d. Send %s to every orderer's operator."
                                .formatted(plan.view(), out));
                return ExitCode.DONE;
            }
        }

        private static FinalitySurvey ask(LedgerAccess network) {
            var answers = new ConcurrentSkipListMap<NodeId, LastFinal>();
            List<CompletableFuture<Void>> asked = FinalitySurvey.nodesIn(network.genesis()).stream()
                    .map(node -> network.operator()
                            .lastFinal(node, TIMEOUT)
                            .thenAccept(seen -> answers.put(node, seen))
                            .exceptionally(_ -> null))
                    .toList();
            asked.forEach(CompletableFuture::join);
            return new FinalitySurvey(answers);
        }
    }

    @Command(
            name = "recover",
            description = {
                "Bring ordering back after a third or more of the orderers have lost data. Every orderer's operator runs it.",
                "It is safe only if no node or operator lies, and every orderer has been stopped since its report."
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
                            ? JointRecovery.plan(genesis.ordering(), reports)
                            : JointRecovery.plan(
                                    genesis,
                                    reports,
                                    FinalitySurveyFile.read(genesis, reports, Instant.now(), survey)));
            JointRecovery.Report own = reports.stream()
                    .filter(report -> report.node().equals(orderer.node()))
                    .findFirst()
                    .orElseThrow();
            if (!own.equals(orderer.report(own.vouched())) && !orderer.wasCutShort(own, plan)) {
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

    private record StoppedOrderer(NodeFiles files, Genesis genesis, NodeId node) {
        static StoppedOrderer configuredIn(Path config) {
            NodeFiles files = NodeConfig.read(config).files();
            NodeIdentity identity = files.identity();
            if (identity.self().layer() != Layer.ORDERING) {
                throw new SetupException(identity.self() + " is no orderer, and has no part in this");
            }
            return new StoppedOrderer(files, identity.genesis(), identity.self());
        }

        JointRecovery.Report report(boolean operatorVouches) {
            return read(disk -> JointRecovery.Report.of(genesis, node, disk, stampInMark(), operatorVouches));
        }

        /**
         * The node then starts as one that has lost data. Its operator can still vouch for it, unless it showed a loss before. The mark
         * and the data are each changed, since either may be the only one of the two that is in its place. If neither is,
         * a write of the mark that stands in makes the absent one old. Returns whether there was a recovery.
         */
        boolean abandonRecovery() {
            boolean inMark = read(this::abandonInMark);
            boolean inData = read(JointRecovery::isArmed);
            if (inData) {
                new StoppedNode(genesis, node, files.dataDir())
                        .amend(read(disk -> JointRecovery.disarming(disk, new SecureRandom())));
            }
            if (files.voteMark(genesis.network(), node).machineRemembersRecovery()) {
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
            boolean elsewhere = files.voteMark(genesis.network(), node).machineRemembersRecovery();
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
         * shows a restore, so it is given the stamp of a vote that the data lacks, for which nobody can vouch.
         */
        private Stamp stampInMark() {
            var random = new SecureRandom();
            return files.voteMark(genesis.network(), node)
                    .readOrReplace(JointRecovery.freshStamp(random), new Stamp(random.nextLong(), 1));
        }

        /**
         * The node counts as having lost data until the mark is written, so this can be run again if it is cut short. The
         * note follows the plan's writes, so that no copy of the data has the note without them.
         */
        void fence(JointRecovery.Report reported, Plan.FenceThrough plan) {
            Stamp fresh = read(disk -> JointRecovery.stampAfter(genesis, disk, reported, plan));
            new StoppedNode(genesis, node, files.dataDir()).amend(JointRecovery.writes(genesis, node, plan, fresh));
            var note = new RecoveryNote(files, node);
            if (plan.parentView().isPresent()) {
                note.write();
            }
            note.writeGuard();
            writeMark(fresh);
        }

        private void writeMark(Stamp stamp) {
            try {
                files.voteMark(genesis.network(), node).write(stamp);
            } catch (DiskFailedException e) {
                throw new SetupException(String.valueOf(e.getMessage()), e);
            }
        }
    }
}
