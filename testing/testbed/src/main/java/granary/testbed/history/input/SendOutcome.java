package granary.testbed.history.input;

import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** What a client was told of one send. */
public enum SendOutcome {
    SETTLED("settled"),
    INSUFFICIENT_FUNDS("refused:insufficient-funds"),
    BAD_AMOUNT("refused:bad-amount"),
    UNKNOWN_ACCOUNT("refused:unknown-account"),
    SAME_ACCOUNT("refused:same-account"),
    OVERFLOW("refused:overflow"),
    MISSING_SIGNER("refused:missing-signer"),
    WRONG_ASSET("refused:wrong-asset"),
    ACCOUNT_FROZEN("refused:account-frozen"),
    FROZEN_BY_ISSUER("refused:frozen-by-issuer"),
    NO_CONSENT("refused:no-consent"),
    ACCOUNT_CLOSED("refused:account-closed"),
    CONFLICT("refused:conflict"),
    WRONG_KEY("refused:wrong-key"),
    UNKNOWN_ORIGIN("refused:unknown-origin"),
    EXPIRED("expired"),
    INVALID("invalid"),
    UNKNOWN("unknown");

    private static final Map<String, SendOutcome> BY_WORD =
            Arrays.stream(values()).collect(Collectors.toMap(SendOutcome::toString, ending -> ending));

    private final String word;

    SendOutcome(String word) {
        this.word = word;
    }

    static SendOutcome of(String word) {
        SendOutcome ending = BY_WORD.get(word);
        if (ending == null) {
            throw new IllegalArgumentException("there is no outcome '" + word + "'");
        }
        return ending;
    }

    boolean isSaved() {
        return this != EXPIRED && this != INVALID && this != UNKNOWN;
    }

    public boolean usesId() {
        return isSaved() && this != CONFLICT && this != WRONG_KEY && this != UNKNOWN_ORIGIN;
    }

    @Override
    public String toString() {
        return word;
    }
}
