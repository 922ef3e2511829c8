package granary.protocol.genesis;

/** Thrown when a verified handover has activated a version of the protocol that this release lacks. Trying again cannot help. */
public final class ReleaseTooOldException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ReleaseTooOldException(String words) {
        super(words);
    }
}
