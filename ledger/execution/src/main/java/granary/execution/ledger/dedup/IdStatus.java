package granary.execution.ledger.dedup;

import granary.execution.ledger.history.ResultLocation;

/** The deduplication status of a transaction: whether it has run, or another body has used its id. */
public sealed interface IdStatus {
    IdStatus NONE = new None();

    /** This body has no result, and its id is unused. */
    record None() implements IdStatus {}

    /** This very body has a result. */
    record Ran(ResultLocation place) implements IdStatus {}

    /** This body has no result, but another has used its origin's id. */
    record IdUsed(ResultLocation place) implements IdStatus {}
}
