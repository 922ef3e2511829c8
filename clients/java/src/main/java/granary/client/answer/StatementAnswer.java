package granary.client.answer;

import granary.protocol.register.RecordProof;
import granary.protocol.statement.AccountStatement;

/**
 * The answer to a request for an account's statement: the proven statement, proof that there is no such account, or
 * that it was too long or not served in time.
 */
public sealed interface StatementAnswer {
    record Proven(AccountStatement statement) implements StatementAnswer {}

    record NoSuchAccount(RecordProof proof) implements StatementAnswer {}

    /** The period has more entries than the caller would take. */
    record TooLong() implements StatementAnswer {}

    /** No executor served some part of the statement in time. */
    record Unanswered() implements StatementAnswer {}
}
