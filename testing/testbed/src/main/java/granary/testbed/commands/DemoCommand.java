package granary.testbed.commands;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.member.ceremony.MemberFolder;
import granary.runtime.SetupException;
import granary.testbed.demo.DemoFailedException;
import granary.testbed.demo.DemoScript;
import granary.testbed.demo.DemoShell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

@Command(
        name = "demo",
        description = "Tell the story of a grain trade on the local network, which it starts if it must.")
final class DemoCommand extends BaseCommand implements Callable<Integer> {

    private final Supplier<CommandLine> commands;

    DemoCommand(Supplier<CommandLine> commands) {
        this.commands = commands;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (MemberFolder.exists(common.dir())) {
            throw new SetupException(
                    "the demo is for a local network, not for a member's folder. Choose another --dir");
        }
        var stage = new DemoShell(commands, common.dir(), this::tell);
        try {
            tell("Making sure that the ledger in " + common.dir() + " is up.");
            JsonNode status = stage.ask("up");
            Path folder = newFolder();
            try (LocalNetwork network = LocalNetwork.open(common.dir())) {
                new DemoScript(stage, network, folder).tell();
            }
            common.print(new TreeMap<>(Map.of("checks", stage.checks(), "files", folder.toString())), """

                    All %d checks held. The files are in %s.
                    The ledger is still running. Its console is at %s, and ./granary down stops it.""".formatted(
                            stage.checks(), folder, status.path("gateway").asString()));
            return ExitCode.DONE;
        } catch (DemoFailedException e) {
            common.print(Map.of("error", String.valueOf(e.getMessage())), "\nThe demo failed: " + e.getMessage());
            return e.isUnanswered() ? ExitCode.UNKNOWN : ExitCode.REFUSED;
        }
    }

    private void tell(String text) {
        if (common.json()) {
            common.progress(text);
        } else {
            common.printVerbatim(text + "\n");
        }
    }

    private Path newFolder() throws IOException {
        int telling = 1;
        while (Files.exists(common.dir().resolve("demo-" + telling))) {
            telling++;
        }
        return Files.createDirectory(common.dir().resolve("demo-" + telling));
    }
}
