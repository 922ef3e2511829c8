package granary.cli.operate;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.client.journal.NeverPaidFile;
import granary.runtime.SetupException;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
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
        if (!word.declare(Instant.now())) {
            throw new SetupException("cannot keep a note in " + word.machine().folder()
                    + ". That folder must be writable and have room, and you must own " + common.dir());
        }
        common.print(Map.of("never_paid", true), "For an hour, " + common.dir() + " counts as new on this machine.");
        return ExitCode.DONE;
    }
}
