package granary.testbed.bench.fault;

import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.Tactic;
import java.util.Locale;

/** The node or member tells a lie for as long as the fault lasts. */
public record LieFault(Tactic tactic) implements FaultAction {
    public LieFault(Lie lie) {
        this(Tactic.usual(lie));
    }

    public Lie lie() {
        return tactic.lie();
    }

    public TargetRole role() {
        return TargetRole.valueOf(lie().role().toUpperCase(Locale.ROOT));
    }

    @Override
    public String word() {
        return "lie:" + lie().title() + tactic.details();
    }
}
