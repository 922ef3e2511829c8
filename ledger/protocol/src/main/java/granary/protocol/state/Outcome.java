package granary.protocol.state;

import granary.protocol.codec.MalformedException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The result code of an executed transaction: settled, or the reason why it was refused. Every outcome is final, and
 * all but the first are refusals that changed no balance.
 */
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
    /** The origin signed, but somebody else who had to did not. */
    MISSING_SIGNER(6, true),
    /** Another body has used this origin's id. */
    CONFLICT(7, false),
    /** The origin's keys are not among the signers, or too few of them. */
    WRONG_KEY(8, false),
    UNKNOWN_ORIGIN(9, false),
    /** An account does not hold the asset that the operation moves. */
    WRONG_ASSET(10, true),
    UNKNOWN_ASSET(11, true),
    /** The asset's issuer did not sign, or the asset has none. */
    NOT_ISSUER(12, true),
    ACCOUNT_FROZEN(13, true),
    ACCOUNT_CLOSED(14, true),
    /** An account cannot be closed while it has a balance or a hold, or governs an asset. */
    ACCOUNT_IN_USE(15, true),
    /** The account or asset that was to be made is there already. */
    ALREADY_EXISTS(16, true),
    /** No account can have that number, the issuer is not the defining member's account, or a consent names no other member. */
    NOT_PERMITTED(17, true),
    /** The hold was never placed, or has ended and left the register. */
    UNKNOWN_HOLD(18, true),
    /** The hold was posted in full, or released. */
    HOLD_SPENT(19, true),
    HOLD_EXPIRED(20, true),
    /** The member has as many records in the register as it may. */
    REGISTER_FULL(21, true),
    /** The claim was not signed with its member's present key. */
    NOT_CLAIMANT(22, false),
    /** One of the claim's keys has been used since the time up to which the payer knew its log. */
    KEY_TAKEN(23, false),
    /** The asset's issuer does not consent to an account that was to be opened or paid. */
    NO_CONSENT(24, true),
    /** The asset's issuer has frozen an account that was to pay or be paid. */
    FROZEN_BY_ISSUER(25, true),
    /** One of the claim's charges would take its daily counter past its limit. */
    OVER_LIMIT(26, true),
    /** Another transaction has used the ticket. */
    TICKET_USED(27, true),
    /** The ticket's deadline has passed or is over a day ahead, or the origin may not use it. */
    BAD_TICKET(28, true),
    /** The origin or its member has as many used tickets in the register as it may. */
    TICKETS_FULL(29, true),
    /** A return's evidence does not prove, by the present executors, that the payment was made as it says. */
    UNPROVEN_PAYMENT(30, true),
    /** The payment's returns would add up to more than was paid. */
    OVER_RETURNED(31, true),
    /** The register may have forgotten what was returned of a payment as old as this. */
    PAYMENT_TOO_OLD(32, true),
    /** A clearing's positions do not add up to zero. */
    UNBALANCED(33, true),
    /** A position's hold is not on its account, or does not have the house as its payee, poster and releaser. */
    WRONG_HOLD(34, true);

    private static final @Nullable Outcome[] BY_CODE = new Outcome[1 << Byte.SIZE];

    static {
        for (Outcome outcome : values()) {
            BY_CODE[outcome.code] = outcome;
        }
    }

    private final int code;
    private final boolean usesId;

    Outcome(int code, boolean usesId) {
        this.code = code;
        this.usesId = usesId;
    }

    public static Outcome ofCode(int code) {
        Outcome outcome = code >= 0 && code < BY_CODE.length ? BY_CODE[code] : null;
        if (outcome == null) {
            throw new MalformedException("unknown outcome");
        }
        return outcome;
    }

    public int code() {
        return code;
    }

    /** Whether the transaction used up its origin's id. A stranger's transaction never does. */
    public boolean usesId() {
        return usesId;
    }

    /** Whether a transaction with this outcome has used its ticket, if it has one. */
    public boolean usesTicket() {
        return usesId && this != TICKET_USED && this != BAD_TICKET && this != TICKETS_FULL;
    }

    /**
     * Returns the form that is shown to people and written to files: {@code settled}, or {@code refused:} and the
     * reason.
     */
    @Override
    public String toString() {
        String word = name().toLowerCase(Locale.ROOT).replace('_', '-');
        return this == SETTLED ? word : "refused:" + word;
    }
}
