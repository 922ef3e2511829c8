package granary.cli.settle;

import granary.protocol.register.Catalogue;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Explains to the user why the ledger refused a transaction, and what can be done about it. */
final class RefusalAdvice {
    private RefusalAdvice() {}

    static String explain(Outcome outcome, List<Operation> operations) {
        return switch (outcome) {
            case SETTLED -> throw new IllegalArgumentException("that is no refusal");
            case INSUFFICIENT_FUNDS ->
                "an account or hold has less than was to be taken from it. What is held cannot be spent";
            case BAD_AMOUNT -> "an amount must be above 0";
            case UNKNOWN_ACCOUNT, UNKNOWN_ORIGIN -> "it names an account that does not exist";
            case SAME_ACCOUNT -> "an account cannot pay itself";
            case OVERFLOW -> "a balance would pass the largest that there can be";
            case MISSING_SIGNER -> "somebody who had to sign did not. If keys have changed since, draft it again";
            case CONFLICT -> "another transaction has used this id";
            case NOT_CLAIMANT -> "its claim on a payment key was not signed with the member's present key";
            case OVER_LIMIT -> "it is more than was left of its token's daily limit";
            case KEY_TAKEN -> "another transaction has used its payment key";
            case WRONG_KEY -> "it was not signed with the account's present keys. Give them with --key";
            case WRONG_ASSET ->
                "the accounts hold different assets. To pay from one bank's money into another's, add a route. See: granary route --help";
            case UNKNOWN_ASSET -> "it names an asset that does not exist";
            case NOT_ISSUER -> "only the asset's issuer may issue it, redeem it and decide who holds it";
            case ACCOUNT_FROZEN -> "an account is frozen, until its member thaws it";
            case FROZEN_BY_ISSUER -> "the asset's issuer has frozen an account, and only the issuer can thaw it";
            case NO_CONSENT ->
                "the asset's issuer does not consent to the account that was to be opened or paid, or to its member. Ask the issuer";
            case ACCOUNT_CLOSED -> "an account is closed, for good";
            case ACCOUNT_IN_USE -> "an account cannot be closed while it has a balance or a hold, or issues an asset";
            case ALREADY_EXISTS -> "that account or asset exists already";
            case NOT_PERMITTED -> "that account cannot be this member's";
            case UNKNOWN_HOLD -> "that hold was never placed, or ended so long ago that it is no longer on file";
            case HOLD_SPENT -> "the hold has been paid out in full, released or cleared";
            case UNPROVEN_PAYMENT ->
                "it does not prove its payment. If a charter has been enacted since it was drafted, draft it again";
            case OVER_RETURNED ->
                "the payment's returns would add up to more than was paid. The account's statement shows the earlier ones";
            case PAYMENT_TOO_OLD ->
                "so many later payments have been returned that the ledger no longer knows how much of this one was. Check the statement, and pay it back with a transfer";
            case UNBALANCED -> "a clearing's positions must add up to zero";
            case WRONG_HOLD ->
                "a position's hold must be on its account, with the house as its payee, poster and releaser";
            case TICKET_USED -> "the draft has run already, or was called off";
            case BAD_TICKET ->
                "by the ledger's clock the draft's deadline has passed, or is over a day ahead. Before version 4 of the protocol, a draft can be called off only in its last 24 hours";
            case TICKETS_FULL ->
                "the account or its member has as many drafts that ended and await their deadline as it may. Each frees its place at its deadline";
            case HOLD_EXPIRED -> "the hold's time has passed";
            case REGISTER_FULL ->
                operations.stream()
                        .flatMap(operation -> limitOn(operation).stream())
                        .distinct()
                        .collect(Collectors.joining(". Or else "));
        };
    }

    private static Optional<String> limitOn(Operation operation) {
        return switch (operation) {
            case Operation.OpenAccount _ ->
                Optional.of(
                        "the member has as many accounts as genesis allows it, closed ones included. Use one that it has, or open this one with another member");
            case Operation.PlaceHold _ ->
                Optional.of(
                        "the payer's member has as many active holds as genesis allows it. Post or release one, or let one expire, and then send this anew. One account gets a hundredth of them, and all accounts half, unless the member signs too: name its key with --signer");
            case Operation.DefineAsset _ ->
                Optional.of(
                        "the member has %,d assets, which is the most that any may define. Use one of them, or have another member define this one"
                                .formatted(Catalogue.MAX_ASSETS));
            default -> Optional.empty();
        };
    }
}
