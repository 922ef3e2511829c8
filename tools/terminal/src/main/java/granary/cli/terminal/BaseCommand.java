package granary.cli.terminal;

import picocli.CommandLine.Mixin;

/** A base class for a command or a group of commands. It declares the {@link CommonOptions}, before any others. */
public abstract class BaseCommand {
    @Mixin
    public CommonOptions common;
}
