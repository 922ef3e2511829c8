package granary.protocol.genesis;

/** Thrown when a call needs a version of the protocol that the ledger's members have not activated. The call has sent nothing. */
public final class InactiveVersionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    InactiveVersionException(String words) {
        super(words);
    }
}
