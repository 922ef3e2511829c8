package granary.cli.operate;

import granary.cli.pay.PaymentsFolder;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.client.journal.NeverPaidFile;
import granary.gateway.GatewayConfig;
import granary.runtime.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** Gives the operator's word that a folder is new. It is a command of its own, so that no script repeats it by the way. */
@Command(
        name = "never-paid",
        description = "Say that this folder is new, so that for an hour its first payments need no recovery."
                + " Never say it of a folder that was restored.")
final class NeverPaidCommand extends BaseCommand implements Callable<Integer> {
    @Override
    public Integer call() {
        var word = new NeverPaidFile(common.dir());
        if (!word.declare(Instant.now(), unused(common.dir()))) {
            throw new SetupException("cannot keep a note in " + word.machine().folder()
                    + ". That folder must be writable and have room, and you must own " + common.dir());
        }
        common.print(Map.of("never_paid", true), "For an hour, " + common.dir() + " counts as new on this machine.");
        return ExitCode.DONE;
    }

    private static Set<NeverPaidFile.Use> unused(Path dir) {
        GatewayConfig gateway = GatewayConfig.of(dir);
        return Stream.of(NeverPaidFile.Use.values())
                .filter(use -> switch (use) {
                    case JOURNAL_OF_PAY -> !new PaymentsFolder(dir).wasUsed();
                    case JOURNAL_OF_FILES -> Files.notExists(gateway.fileJournal());
                    case JOURNAL_OF_KEYS -> Files.notExists(gateway.journal());
                    case FLOOR -> Files.notExists(dir.resolve("floor"));
                })
                .collect(Collectors.toSet());
    }
}
