package granary.testbed.demo;

/** A step of the demonstration did not have the expected result. */
public final class DemoFailedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final boolean unanswered;

    DemoFailedException(String problem, boolean unanswered) {
        super(problem);
        this.unanswered = unanswered;
    }

    /** Whether the ledger gave no answer, rather than a wrong one. */
    public boolean isUnanswered() {
        return unanswered;
    }
}
