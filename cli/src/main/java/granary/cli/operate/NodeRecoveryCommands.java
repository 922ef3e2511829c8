package granary.cli.operate;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.member.ceremony.RecoveryReportFile;
import granary.member.node.NodeConfig;
import granary.ordering.vote.JointRecovery;
import granary.ordering.vote.JointRecovery.Plan;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.VoteMark.Stamp;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.StoppedNode;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.ReadOnlyDisk;
import granary.runtime.disk.VoteMarkFile;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code node report} and {@code node recover} commands are the two steps of a {@link JointRecovery}. */
final class NodeRecoveryCommands {
    private NodeRecoveryCommands() {}

    @Command(
            name = "report",
            description = {
                "Report on a stopped orderer's data, for 'node recover'.",
                "Send the file to every other orderer's operator, and keep the node stopped until you have run 'node recover'."
            })
    static final class Report extends BaseCommand implements Callable<Integer> {
        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The orderer's TOML file.")
        Path config;

        @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write the report.")
        Path out;

        @Override
        public Integer call() {
            var orderer = StoppedOrderer.configuredIn(config);
            JointRecovery.Report report = orderer.report();
            RecoveryReportFile.write(orderer.genesis(), report, Instant.now(), out);
            common.print(
                    new TreeMap<>(Map.of(
                            "node", report.node().toString(),
                            "certified_view", report.certifiedView(),
                            "whole", report.whole())),
                    "%s %s, and has reached view %d. Keep it stopped until you have run 'node recover'."
                            .formatted(
                                    report.node(),
                                    report.whole() ? "is whole" : "has lost data",
                                    report.certifiedView()));
            return ExitCode.DONE;
        }
    }

    @Command(
            name = "recover",
            description = {
                "Bring ordering back after a third or more of the orderers have lost data. Every orderer's operator runs it.",
                "It is safe only if no orderer or operator lies, and every orderer has been stopped since its report."
                        + " See 'Recover from too many lost disks' in docs/operations.md."
            })
    static final class Recover extends BaseCommand implements Callable<Integer> {
        @Option(names = "--config", required = true, paramLabel = "FILE", description = "The orderer's TOML file.")
        Path config;

        @Parameters(arity = "1..*", paramLabel = "REPORT", description = "The reports of all orderers, yours included.")
        List<Path> files;

        @Override
        public Integer call() {
            var orderer = StoppedOrderer.configuredIn(config);
            List<JointRecovery.Report> reports = files.stream()
                    .map(file -> RecoveryReportFile.read(orderer.genesis(), Instant.now(), file))
                    .toList();
            Plan.FenceThrough plan =
                    switch (JointRecovery.plan(orderer.genesis().ordering(), reports)) {
                        case Plan.FenceThrough allowed -> allowed;
                        case Plan.Refused(String reason) -> throw new SetupException("cannot recover: " + reason);
                    };
            JointRecovery.Report own = orderer.report();
            if (!reports.contains(own)) {
                throw new SetupException(
                        "cannot recover: " + own.node() + " has run, been recovered or changed since its report");
            }
            if (!own.whole()) {
                orderer.fence(plan);
            }
            common.print(
                    new TreeMap<>(Map.of("node", own.node().toString(), "view", plan.view(), "fenced", !own.whole())),
                    "Ordering goes on after view %d. Start %s once every other operator has told you the same view."
                            .formatted(plan.view(), own.node()));
            return ExitCode.DONE;
        }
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

        JointRecovery.Report report() {
            Path database = ReadOnlyDisk.databaseIn(files.dataDir());
            if (database == null) {
                throw new SetupException(files.dataDir() + " holds no data. Start the node once, and stop it again");
            }
            try (var disk = ReadOnlyDisk.open(database)) {
                return JointRecovery.Report.of(genesis, node, disk, stampInMark());
            } catch (DiskFailedException | DiskDamagedException | UnreadableDataException | IllegalStateException e) {
                throw new SetupException("cannot read the data of " + node + ": " + e.getMessage(), e);
            }
        }

        /** A missing mark is given a stamp of its own, or one report would fit every loss of the machine. */
        private Stamp stampInMark() {
            VoteMarkFile mark = files.voteMark(genesis.network(), node);
            Stamp stamp = mark.read();
            if (stamp == null) {
                stamp = JointRecovery.freshStamp(new SecureRandom());
                mark.write(stamp);
            }
            return stamp;
        }

        /** The node counts as having lost data until the mark is written, so this can be run again if it is cut short. */
        void fence(Plan.FenceThrough plan) {
            Stamp fresh = JointRecovery.freshStamp(new SecureRandom());
            new StoppedNode(genesis, node, files.dataDir()).amend(JointRecovery.writes(genesis, node, plan, fresh));
            try {
                files.voteMark(genesis.network(), node).write(fresh);
            } catch (DiskFailedException e) {
                throw new SetupException(String.valueOf(e.getMessage()), e);
            }
        }
    }
}
