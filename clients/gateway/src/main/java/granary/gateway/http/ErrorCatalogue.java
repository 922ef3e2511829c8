package granary.gateway.http;

import granary.protocol.state.Outcome;
import java.util.List;
import java.util.stream.Stream;

/** Lists every error that the gateway can answer with: its own, and the ledger's refusals. */
public final class ErrorCatalogue {
    private ErrorCatalogue() {}

    /** Each has the advice that a payer gets. */
    public static List<ProblemType> all() {
        return Stream.concat(
                        Stream.of(Problem.values()).map(Problem::type).map(ErrorCatalogue::forPayers),
                        Stream.of(Outcome.values())
                                .filter(outcome -> outcome != Outcome.SETTLED)
                                .map(ErrorCatalogue::refusal))
                .toList();
    }

    /** Only a refusal that has used up its id, and any ticket, shows that no other transaction has run under them, or ever will. */
    public static ProblemType refusal(Outcome outcome) {
        RetryAdvice retry = outcome.usesTicket() ? RetryAdvice.NEW_KEY : RetryAdvice.LOOK_UP;
        return new ProblemType(outcome.toString(), 422, retry, title(outcome));
    }

    private static ProblemType forPayers(ProblemType type) {
        return type.retry() == RetryAdvice.CORRECTED
                ? new ProblemType(type.code(), type.status(), RetryAdvice.LOOK_UP, type.title())
                : type;
    }

    private static String title(Outcome outcome) {
        return switch (outcome) {
            case SETTLED -> throw new IllegalArgumentException("that is no refusal");
            case INSUFFICIENT_FUNDS -> "The account or the hold has too little";
            case BAD_AMOUNT -> "An amount is not above zero";
            case UNKNOWN_ACCOUNT -> "An account does not exist";
            case SAME_ACCOUNT -> "The payer and the payee are one account";
            case OVERFLOW -> "A balance would be too large";
            case MISSING_SIGNER -> "Somebody who must sign has not";
            case CONFLICT -> "Another transaction has used this id: see what that one did";
            case WRONG_KEY -> "The origin's keys have not signed";
            case UNKNOWN_ORIGIN -> "The origin does not exist";
            case NOT_CLAIMANT -> "The member's key has not signed the claim on the payment key";
            case OVER_LIMIT -> "It is more than is left of the token's daily limit";
            case KEY_TAKEN -> "Another transaction has used this payment key: see what that one did";
            case WRONG_ASSET -> "An account holds another asset";
            case UNKNOWN_ASSET -> "An asset does not exist";
            case NOT_ISSUER -> "The asset's issuer has not signed";
            case ACCOUNT_FROZEN -> "An account is frozen";
            case FROZEN_BY_ISSUER -> "The asset's issuer has frozen an account";
            case NO_CONSENT -> "The asset's issuer does not consent to an account that was to be opened or paid";
            case ACCOUNT_CLOSED -> "An account is closed";
            case ACCOUNT_IN_USE -> "Only an empty account that governs no asset can be closed";
            case ALREADY_EXISTS -> "The account or the asset exists already";
            case NOT_PERMITTED -> "The account's number is not this member's to use";
            case UNKNOWN_HOLD -> "The hold is not on file";
            case HOLD_SPENT -> "The hold has been posted or released";
            case UNPROVEN_PAYMENT -> "The return does not prove its payment, or was drafted in an earlier epoch";
            case OVER_RETURNED -> "The payment's returns would add up to more than was paid";
            case PAYMENT_TOO_OLD -> "Too many later payments have been returned: pay it back with a transfer";
            case UNBALANCED -> "A clearing's positions do not add up to zero";
            case WRONG_HOLD ->
                "A position's hold is not on its account, or the house is not its payee, poster and releaser";
            case TICKET_USED -> "The draft has run already, or was called off: ask for its outcome";
            case BAD_TICKET ->
                "The draft's deadline has passed or is over a day ahead, or the origin is no party to it";
            case TICKETS_FULL -> "The account or its member has too many drafts that ended and await their deadline";
            case HOLD_EXPIRED -> "The hold has expired";
            case REGISTER_FULL ->
                "The member is at its limit of accounts, active holds, assets or daily counters, whichever this would add to: end a hold, have the member sign the new hold too, or use another member";
        };
    }
}
