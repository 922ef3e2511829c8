package granary.cli.terminal;

import java.util.function.Supplier;
import picocli.CommandLine;

/** A service that adds commands when its jar is on the class path. The testbed provides one, and a release has none. */
public interface CommandExtension {
    /** The supplier makes a fresh command line, for a command that runs other commands. */
    void addTo(CommandLine granary, Supplier<CommandLine> fresh);
}
