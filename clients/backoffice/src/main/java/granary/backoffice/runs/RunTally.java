package granary.backoffice.runs;

import java.util.List;
import java.util.Optional;

/**
 * How a file stands in its run. A row is named by its index in the file.
 *
 * @param outcomes by row
 * @param owed the rows that have no outcome
 * @param inFlight whether the run has unused keys, under which some process may be paying owed rows
 * @param strays what the run has paid, and the file has no row for. While there is any, the file pays nothing
 * @param cancelled whether the run can never pay again
 * @param height of the latest block that this reflects
 */
public record RunTally(
        List<Optional<RowOutcome>> outcomes,
        List<Integer> owed,
        boolean inFlight,
        List<RowOutcome> strays,
        boolean cancelled,
        long height) {
    public int settled() {
        return (int) outcomes.parallelStream()
                .filter(outcome -> outcome.filter(RowOutcome::isSettled).isPresent())
                .count();
    }

    /** Whether every row has its last answer. */
    public boolean isFinal() {
        return owed.isEmpty() || cancelled;
    }
}
