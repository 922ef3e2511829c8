package granary.protocol.state;

import granary.protocol.codec.MalformedException;
import java.util.List;
import java.util.Locale;

/** How a transaction ended. Every outcome is final, and all but the first are refusals that changed no balance. */
public enum Outcome {
    SETTLED(0, true),
    INSUFFICIENT_FUNDS(1, true),
    /** The amount is not above zero. */
    BAD_AMOUNT(2, true),
    /** An operation names an account that does not exist. */
    UNKNOWN_ACCOUNT(3, true),
    SAME_ACCOUNT(4, true),
    /** The payee's balance would overflow. */
    OVERFLOW(5, true),
    /** The origin signed, but another payer did not. */
    MISSING_SIGNER(6, true),
    /** Another body has used this origin's id. */
    CONFLICT(7, false),
    /** The origin's key is not among the signers. */
    WRONG_KEY(8, false),
    UNKNOWN_ORIGIN(9, false);

    private static final List<Outcome> BY_CODE = List.of(values());

    private final int code;
    private final boolean usesId;

    Outcome(int code, boolean usesId) {
        this.code = code;
        this.usesId = usesId;
    }

    public static Outcome ofCode(int code) {
        MalformedException.require(code >= 0 && code < BY_CODE.size(), "unknown outcome");
        return BY_CODE.get(code);
    }

    public int code() {
        return code;
    }

    /** Whether the transaction used up its origin's id. A stranger's transaction never does. */
    public boolean usesId() {
        return usesId;
    }

    /** As people and files see it: {@code settled}, or {@code refused:} and the reason. */
    @Override
    public String toString() {
        String word = name().toLowerCase(Locale.ROOT).replace('_', '-');
        return this == SETTLED ? word : "refused:" + word;
    }
}
