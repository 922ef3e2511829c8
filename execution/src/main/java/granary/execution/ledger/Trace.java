package granary.execution.ledger;

/** What has run so far that bears on one transaction. */
public sealed interface Trace {
    Trace NONE = new None();

    /** This body has no result, and its id is unused. */
    record None() implements Trace {}

    /** This very body has a result. */
    record Ran(Place place) implements Trace {}

    /** This body has no result, but another has used its origin's id. */
    record IdUsed(Place place) implements Trace {}
}
