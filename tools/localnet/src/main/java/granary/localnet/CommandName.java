package granary.localnet;

/** The name by which the user calls this program, for hints that must work as they are printed. */
public final class CommandName {
    /** A checkout's launcher sets this variable, since that one is not on the path. */
    public static final String TYPED = System.getenv().getOrDefault("GRANARY_COMMAND", "granary");

    /** The same for picocli's annotations. */
    public static final String IN_HELP = "${env:GRANARY_COMMAND:-granary}";

    private CommandName() {}
}
