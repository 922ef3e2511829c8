package granary.cli;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.localnet.CommandName;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code completion} command prints the shell completion script for bash and zsh. */
@Command(
        name = "completion",
        description = "Print the script with which bash and zsh complete these commands.",
        footer = "%nFor this shell, or in ~/.bashrc or ~/.zshrc:%n  source <(" + CommandName.IN_HELP + " completion)")
final class CompletionCommand extends BaseCommand implements Callable<Integer> {

    @Spec
    CommandSpec command;

    @Override
    public Integer call() {
        String script = AutoComplete.bash(command.root().name(), command.root().commandLine());
        common.print(Map.of("script", script), script);
        return ExitCode.DONE;
    }
}
