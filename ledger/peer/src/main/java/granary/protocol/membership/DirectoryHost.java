package granary.protocol.membership;

/** The port through which a membership machine stores its directory, and has its links sorted. */
public interface DirectoryHost {
    /** The directory that was stored when the machine started. The links already follow it. */
    Directory found();

    /** Calls back once the directory will survive a loss of power. Only one call is under way at a time. */
    void save(Directory directory, Runnable durable);

    /**
     * Renames the open links at once, with no event. A link whose key has lost its right to one is closed later, with the usual
     * event.
     */
    void follow(Roster roster);
}
