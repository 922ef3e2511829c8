package granary.testbed.bench.fault;

import granary.testbed.liar.Lie;
import granary.testbed.liar.Tactic;
import java.util.Locale;

/** The node or member tells a lie for as long as the fault lasts. */
public record Lying(Tactic tactic) implements Action {
    public Lying(Lie lie) {
        this(Tactic.usual(lie));
    }

    public Lie lie() {
        return tactic.lie();
    }

    public Role role() {
        return Role.valueOf(lie().role().toUpperCase(Locale.ROOT));
    }

    @Override
    public String word() {
        return "lie:" + lie().title() + tactic.details();
    }
}
