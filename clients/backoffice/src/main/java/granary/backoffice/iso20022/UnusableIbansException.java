package granary.backoffice.iso20022;

import granary.runtime.SetupException;

/** Thrown when {@code ibans.csv} must be mended. The message shows nothing of the file, so any caller may see it. */
public final class UnusableIbansException extends SetupException {
    private static final long serialVersionUID = 1L;

    UnusableIbansException(String problem) {
        super(IbanTable.FILE + " " + problem);
    }

    UnusableIbansException(SetupException cause) {
        super(IbanTable.FILE + " cannot be read, or has a bad row", cause);
    }
}
