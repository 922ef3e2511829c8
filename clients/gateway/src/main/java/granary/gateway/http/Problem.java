package granary.gateway.http;

import java.util.Locale;

/** The gateway's own errors. The ledger's refusals are the rest of the {@link ErrorCatalogue}. */
public enum Problem {
    BAD_JSON(400, RetryAdvice.CORRECTED, "The body is not well-formed JSON"),
    BAD_REQUEST(400, RetryAdvice.CORRECTED, "A field, parameter or header is missing, unknown or of the wrong form"),
    BAD_AMOUNT(400, RetryAdvice.CORRECTED, "An amount must be a decimal string above zero"),
    WRONG_SCALE(400, RetryAdvice.CORRECTED, "An amount has more decimal places than its asset"),
    BAD_IDEMPOTENCY_KEY(400, RetryAdvice.CORRECTED, "The Idempotency-Key header is missing or malformed"),
    BAD_DRAFT(400, RetryAdvice.CORRECTED, "The draft is damaged, forged or for another network"),
    BAD_TRANSACTION(400, RetryAdvice.LOOK_UP, "The transaction is malformed, forged or for another network"),
    NO_TOKEN(401, RetryAdvice.CORRECTED, "The request needs a valid token"),
    NOT_GRANTED(403, RetryAdvice.CORRECTED, "The request is beyond the token's right or its limits"),
    FOREIGN_ORIGIN(403, RetryAdvice.CORRECTED, "Pages from that origin may not make this request"),
    NOT_FOUND(404, RetryAdvice.CORRECTED, "There is no such thing"),
    WRONG_METHOD(405, RetryAdvice.CORRECTED, "The route does not take that method"),
    KEY_USED(409, RetryAdvice.LOOK_UP, "The key has been used, so it cannot be cancelled"),
    KEY_FORGOTTEN(409, RetryAdvice.LOOK_UP, "The key was used in release 0.2, and only a trace of its request is left"),
    DRAFT_SETTLED(409, RetryAdvice.LOOK_UP, "The draft has settled, so it cannot be called off"),
    TOO_LARGE(413, RetryAdvice.CORRECTED, "The request is too large"),
    WRONG_HOST(421, RetryAdvice.CORRECTED, "The gateway does not answer to that name"),
    KEY_REUSED(422, RetryAdvice.LOOK_UP, "The Idempotency-Key was first used for another request"),
    UNKNOWN_ACCOUNT(422, RetryAdvice.CORRECTED, "The request names an account that does not exist"),
    UNKNOWN_ASSET(422, RetryAdvice.CORRECTED, "The request names an asset that does not exist"),
    UNKNOWN_HOLD(422, RetryAdvice.CORRECTED, "The request names a hold that is not on file"),
    UNKNOWN_PAYMENT(422, RetryAdvice.CORRECTED, "The account was paid by no such entry"),
    WRONG_ASSET(422, RetryAdvice.CORRECTED, "An account holds another asset than the one named"),
    ACCOUNT_CLOSED(422, RetryAdvice.CORRECTED, "A bulk names an account that is closed"),
    NO_ROUTE(422, RetryAdvice.CORRECTED, "No route can carry the payment into the payee's bank now"),
    INACTIVE_VERSION(
            422, RetryAdvice.CORRECTED, "It needs a version of the protocol that the members have not activated"),
    MISSING_SIGNER(422, RetryAdvice.CORRECTED, "The gateway does not hold a key that must sign"),
    NOT_A_SIGNER(422, RetryAdvice.CORRECTED, "The draft has no use for that key"),
    EXPIRED(422, RetryAdvice.NEW_KEY, "It did not run within its window or by its deadline, and never will"),
    CANCELLED(422, RetryAdvice.NEW_KEY, "The key or the draft was cancelled, and will never pay"),
    BUSY(429, RetryAdvice.SAME, "The caller has too many requests of this kind in progress"),
    OVER_QUOTA(429, RetryAdvice.SAME, "The caller has used up its share of the disk or of the look-ups, for now"),
    INTERNAL(500, RetryAdvice.SAME, "The gateway has a fault, and the outcome is unknown"),
    UNANSWERED(503, RetryAdvice.SAME, "The ledger proved no answer in time"),
    BELOW_FLOOR(503, RetryAdvice.SAME, "The ledger has not been seen to reach that height"),
    SIGNER_UNAVAILABLE(
            503,
            RetryAdvice.SAME,
            "A key, a route or an IBAN is missing here, or its HSM or gateway is away or locked"),
    JOURNAL_FAILED(503, RetryAdvice.SAME, "The gateway cannot write to its disk, and the outcome is unknown");

    private final int status;
    private final RetryAdvice retry;
    private final String title;

    Problem(int status, RetryAdvice retry, String title) {
        this.status = status;
        this.retry = retry;
        this.title = title;
    }

    public ProblemException because(String detail) {
        return new ProblemException(type(), detail);
    }

    ProblemType type() {
        return new ProblemType(name().toLowerCase(Locale.ROOT).replace('_', '-'), status, retry, title);
    }
}
