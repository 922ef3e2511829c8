package granary.testbed.sim;

/** A promise was broken, or an honest machine threw. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1L;

    public Violation(String problem) {
        super(problem);
    }

    public Violation(String problem, Throwable cause) {
        super(problem, cause);
    }
}
