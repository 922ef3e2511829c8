package granary.testbed.bench.fault;

import granary.testbed.liar.Lie;
import java.util.Locale;

/** The node tells a lie for as long as the fault lasts. */
public record Lying(Lie lie) implements Action {
    public Role role() {
        return Role.valueOf(lie.role().toUpperCase(Locale.ROOT));
    }

    @Override
    public String word() {
        return "lie:" + lie.title();
    }
}
