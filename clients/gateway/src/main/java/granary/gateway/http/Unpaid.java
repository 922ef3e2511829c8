package granary.gateway.http;

import granary.client.answer.Answer;
import granary.client.trade.DraftOutcome;
import granary.protocol.keys.log.KeyUse;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import tools.jackson.databind.node.BooleanNode;

/**
 * The ledger's proof that a key or an id is used up, and has paid nothing. Any try may be a retry, and another may still be on
 * its way, so without such a proof {@link #adviceFor} never lets a payer hear {@code new-key}.
 */
public final class Unpaid {
    private static final Unpaid PROOF = new Unpaid();

    /** These routes take a body, but send no payment to the ledger. */
    private static final Pattern NEVER_SENDS = Pattern.compile("/v1/(drafts(/(explain|sign|outcome))?|routes(/.*)?)");

    private Unpaid() {}

    /** A note has used the payment key, so no transaction can. */
    public static Unpaid by(KeyUse note) {
        if (!note.note()) {
            throw new IllegalArgumentException("a transaction has used the key");
        }
        return PROOF;
    }

    public static Unpaid by(Answer.Expired expired) {
        return PROOF;
    }

    /** A draft's ticket is used, or its deadline has passed, and it did not settle. */
    public static Unpaid by(DraftOutcome ended) {
        if (!ended.isVoid()) {
            throw new IllegalArgumentException("the draft has settled, or may yet");
        }
        return PROOF;
    }

    /** Only a refusal that has used up its id shows that no other transaction has run under that id, or ever will. */
    public static Optional<Unpaid> by(Answer.Refused refused) {
        return Optional.of(PROOF).filter(_ -> refused.outcome().usesId());
    }

    /**
     * Returns the problem as a request with that method and path may be told it. A payer learns whether this very request
     * has certainly sent nothing.
     */
    static ProblemException adviceFor(
            String method, String path, boolean hasKey, boolean mayHaveSent, ProblemException problem) {
        // A redirection can turn a POST into a GET. Only a request that needs a key and has none names nothing.
        boolean mayPay = hasKey
                || !(List.of("GET", "HEAD", "OPTIONS").contains(method) || problem.is(Problem.BAD_IDEMPOTENCY_KEY));
        if (!mayPay || NEVER_SENDS.matcher(path).matches()) {
            return problem;
        }
        ProblemException advised = problem.retry().saysUnpaid() && !problem.isProven() ? unproven(problem) : problem;
        // An outcome is told alike to every try.
        return mayHaveSent || advised.hasResult() ? advised : advised.with("sent", BooleanNode.FALSE);
    }

    /**
     * If this gateway lacks a key or a route for a bulk or a file that may have begun, a sibling may finish it. Any other
     * problem keeps its code, since sending it unchanged will not help.
     */
    private static ProblemException unproven(ProblemException problem) {
        return problem.is(Problem.MISSING_SIGNER) || problem.is(Problem.NO_ROUTE)
                ? Problem.SIGNER_UNAVAILABLE.because(String.valueOf(problem.getMessage()))
                : problem.advising(RetryAdvice.LOOK_UP);
    }
}
