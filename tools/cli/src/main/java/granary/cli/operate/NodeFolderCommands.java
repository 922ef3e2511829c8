package granary.cli.operate;

import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.member.ceremony.MemberFolder;
import granary.member.ceremony.NodeFolder;
import granary.protocol.genesis.NodeId;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code node create}, {@code node replace} and {@code node join} commands make a node's folder from a member's. They are
 * separate commands so that none is a default.
 */
final class NodeFolderCommands {
    private NodeFolderCommands() {}

    static final class Wanted {
        @Parameters(paramLabel = "LAYER:INDEX", description = "One of the nodes of the member in --dir.")
        NodeId node;

        @Option(names = "--out", required = true, paramLabel = "DIR", description = "The node's new folder.")
        Path out;

        // Gains a smaller heap and less compiling, as NodeConfig says with the figures. Off because a node is meant to
        // have a machine of its own. Turn it on when it has not. See journal/one-machine.md.
        @Option(names = "--shared-machine", description = "Other nodes will run on the same machine.")
        boolean sharedMachine;

        NodeFolder folder(CommonOptions common) {
            return new NodeFolder(MemberFolder.open(common.dir()), node, out, sharedMachine);
        }

        int report(CommonOptions common, NodeFolder folder, String advice) {
            common.print(
                    new TreeMap<>(Map.of(
                            "node",
                            node.toString(),
                            "config",
                            folder.configFile().toString())),
                    "%s is in %s. %s%nRun it with: granary node run --config %s"
                            .formatted(node, out, advice, folder.configFile()));
            return ExitCode.DONE;
        }
    }

    @Command(name = "create", description = "Make the folder of a member's node that has never run. It works once.")
    static final class Create extends BaseCommand implements Callable<Integer> {

        @Mixin
        Wanted wanted;

        @Override
        public Integer call() {
            NodeFolder folder = wanted.folder(common);
            folder.create();
            return wanted.report(common, folder, "Move it to its machine, and keep no copy: a copy is an old disk.");
        }
    }

    @Command(name = "replace", description = "Make a new folder for a member's node whose machine or disk is lost.")
    static final class Replace extends BaseCommand implements Callable<Integer> {

        @Mixin
        Wanted wanted;

        @Mixin
        DirectoryOptions directory;

        /** An orderer with an old directory would ask an ended committee for its fence. But a recovery needs folders while no node runs. */
        @Override
        public Integer call() {
            var _ = MemberFolder.open(common.dir());
            try (LedgerAccess ledger = directory.open(common)) {
                if (DirectoryOptions.tryToFetch(ledger).isEmpty()) {
                    common.progress(
                            "No node answered, so the folder is made for epoch %d. If a later one has begun, put another member's file 'directory' in it."
                                    .formatted(ledger.epoch().number()));
                }
            }
            NodeFolder folder = wanted.folder(common);
            folder.replace();
            return wanted.report(
                    common, folder, "It will recover from its peers. The old machine must never run it again.");
        }
    }

    @Command(name = "join", description = "Make the folder of a member's node that a pending amendment would seat.")
    static final class Join extends BaseCommand implements Callable<Integer> {
        @Mixin
        Wanted wanted;

        @Mixin
        DirectoryOptions directory;

        @Override
        public Integer call() {
            MemberFolder owner = MemberFolder.open(common.dir());
            try (LedgerAccess ledger = directory.open(common)) {
                var _ = DirectoryOptions.fetch(ledger);
                NodeFolder folder = NodeFolder.ofNewcomer(owner, wanted.node, wanted.out, wanted.sharedMachine);
                folder.replace();
                return wanted.report(
                        common,
                        folder,
                        "It takes its seat once it has caught up. Keep any leaver running until that has retired.");
            }
        }
    }
}
