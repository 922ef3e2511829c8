package granary.backoffice.runs;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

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

    static RunStatus of(String name, RunHistory history) {
        List<RowOutcome> outcomes = history.outcomes();
        int settled = (int) outcomes.stream().filter(RowOutcome::isSettled).count();
        int rows = history.last().map(last -> last.opening().rows()).orElse(outcomes.size());
        int unused = history.unused().size();
        int withdrawn = history.last().map(last -> (int) last.notes().count()).orElse(0);
        int cancelled = history.cancelled() ? withdrawn : 0;
        int open = unused + withdrawn - cancelled;
        State state;
        if (open > 0) {
            state = State.UNFINISHED;
        } else if (history.cancelled()) {
            state = State.CANCELLED;
        } else if (history.last().isPresent()) {
            state = State.FINISHED;
        } else {
            state = history.exists() ? State.IMPORTED : State.UNUSED;
        }
        return new RunStatus(
                name, state, rows, settled, rows - settled - open - cancelled, open, cancelled, history.height());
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
