package granary.testbed.sim;

import java.util.function.Supplier;

/** A promise was broken, or an honest machine threw. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1L;

    public Violation(String problem) {
        super(problem);
    }

    public Violation(String problem, Throwable cause) {
        super(problem, cause);
    }

    public static void unless(boolean kept, Supplier<String> problem) {
        if (!kept) {
            throw new Violation(problem.get());
        }
    }
}
