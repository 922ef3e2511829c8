package granary.protocol.verify;

import granary.protocol.codec.MalformedException;

/** Thrown for a proof of an epoch that its reader does not know. Such a proof may be true or false. */
public final class MissingHandoverException extends MalformedException {
    private static final long serialVersionUID = 1L;

    public MissingHandoverException() {
        super(Fault.UNKNOWN_EPOCH.explanation());
    }
}
