package granary.protocol.volume;

/** What can be amiss with a file of closed history. */
public enum FileFlaw {
    MISSING,
    /** A checksum has failed. The other parts can still be read. */
    DAMAGED,
    /** The checksums hold, so the fault may be this release's or the operator's, and the file must be kept. */
    WRONG;

    public String inWords() {
        return switch (this) {
            case MISSING -> "missing";
            case DAMAGED -> "damaged";
            case WRONG -> "not this node's";
        };
    }
}
