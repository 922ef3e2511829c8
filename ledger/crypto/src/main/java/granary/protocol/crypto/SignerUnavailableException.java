package granary.protocol.crypto;

/**
 * Thrown when a key cannot sign for now, because its device, such as an HSM, is unreachable, slow or locked. No
 * signature has been given out, so the request may be retried. The message is for the operator, and holds no secret.
 */
public class SignerUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public SignerUnavailableException(String problem) {
        super(problem);
    }

    public SignerUnavailableException(String problem, Throwable cause) {
        super(problem, cause);
    }
}
