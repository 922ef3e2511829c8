package granary.protocol.verify;

import granary.protocol.codec.MalformedException;

/**
 * The result of verifying a value: either {@link Verified} or {@link Rejected}. Bad input is a verdict, and never an
 * exception.
 */
public sealed interface Verdict<T> permits Verified, Rejected {
    default boolean holds() {
        return this instanceof Verified;
    }

    /** Throws on a rejection, for callers to whom a rejection is an error, such as a command checking a file. */
    default Verified<T> orThrow() {
        return switch (this) {
            case Verified<T> verified -> verified;
            case Rejected<T>(Fault fault) ->
                throw fault == Fault.UNKNOWN_EPOCH
                        ? new MissingHandoverException()
                        : new MalformedException(fault.explanation());
        };
    }
}
