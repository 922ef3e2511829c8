package granary.backoffice.runs;

import granary.client.keys.KeyView;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What has become of a run, counted in the rows of the file that it was last given.
 *
 * @param open the rows that it may still pay
 * @param height of the block as of which this is true
 */
public record RunStatus(
        String run, State state, int rows, int settled, int refused, int open, int cancelled, long height) {
    public enum State {
        UNUSED,
        UNFINISHED,
        FINISHED,
        CANCELLED,
        /** Release 0.2 began the run, and only the rows that have outcomes are known. */
        IMPORTED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private enum Item {
        UNUSED,
        /** A note has withdrawn or cancelled it. */
        TAKEN,
        SETTLED,
        REFUSED
    }

    /** It counts the items as it reads them, so that a gateway can answer for a run of any size. */
    static RunStatus read(String name, RunOutline run, KeyView view) {
        int versions = run.openings().size();
        Map<Item, Integer> last = count(run.lastItems(), view);
        int settled = countOld(run, view, RowOutcome::isSettled)
                + last.getOrDefault(Item.SETTLED, 0)
                + IntStream.range(0, versions - 1)
                        .map(version -> count(run.items(version), view).getOrDefault(Item.SETTLED, 0))
                        .sum();
        int rows = versions == 0
                ? countOld(run, view, _ -> true)
                : run.openings().getLast().rows();
        int taken = last.getOrDefault(Item.TAKEN, 0);
        int cancelled = run.cancelled() ? taken : 0;
        int open = last.getOrDefault(Item.UNUSED, 0) + taken - cancelled;
        State state;
        if (open > 0) {
            state = State.UNFINISHED;
        } else if (run.cancelled()) {
            state = State.CANCELLED;
        } else if (versions > 0) {
            state = State.FINISHED;
        } else {
            state = run.exists() ? State.IMPORTED : State.UNUSED;
        }
        return new RunStatus(
                name, state, rows, settled, rows - settled - open - cancelled, open, cancelled, view.height());
    }

    /** Whether a cancellation found that the run had paid, and had nothing left to pay. */
    public boolean hadFinished() {
        return cancelled == 0 && settled > 0;
    }

    private static Map<Item, Integer> count(Stream<PaymentKey> items, KeyView view) {
        return items.map(view::find).collect(Collectors.toMap(RunStatus::itemOf, _ -> 1, Integer::sum));
    }

    private static Item itemOf(Optional<KeyUse> use) {
        return use.map(used -> RowOutcome.in(used)
                        .map(outcome -> outcome.isSettled() ? Item.SETTLED : Item.REFUSED)
                        .orElse(Item.TAKEN))
                .orElse(Item.UNUSED);
    }

    private static int countOld(RunOutline run, KeyView view, Predicate<RowOutcome> counted) {
        long[] hashes = run.oldOutcomes(view)
                .filter(counted)
                .mapToLong(outcome -> outcome.transaction().bodyHash().word0())
                .sorted()
                .toArray();
        return (int) IntStream.range(0, hashes.length)
                .filter(index -> index == 0 || hashes[index] != hashes[index - 1])
                .count();
    }

    /** Returns the fields as the commands and the gateway show them. */
    public Map<String, Object> fields() {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("run", run);
        fields.put("state", state.toString());
        fields.put("rows", rows);
        fields.put("settled", settled);
        fields.put("refused", refused);
        fields.put("open", open);
        fields.put("cancelled", cancelled);
        fields.put("height", height);
        return fields;
    }
}
