package granary.protocol.curve;

/**
 * One thread's scratch arrays for multi-scalar multiplication. They are kept from one sum to the next: new ones would
 * be cold in the processor's cache, and would be most of what an executor allocates.
 */
record Workspace(int capacity, SumTerms terms, WeightedSum sum) {
    private static final int CAPACITY_STEP = 256;
    private static final ThreadLocal<Workspace> OF_THREAD = new ThreadLocal<>();

    /** Returns this thread's workspace, empty and with room for this many {@linkplain Terms#Terms terms}. */
    static Workspace withRoomFor(int count) {
        Workspace workspace = OF_THREAD.get();
        if (workspace == null || workspace.capacity() < count) {
            int capacity = Math.ceilDiv(count, CAPACITY_STEP) * CAPACITY_STEP;
            var terms = new SumTerms(capacity);
            workspace = new Workspace(capacity, terms, new WeightedSum(terms, capacity));
            OF_THREAD.set(workspace);
        }
        workspace.terms().clear();
        return workspace;
    }

    /** Whether every point is on the curve, and eight times their weighted sum is the identity. */
    boolean vanishes() {
        return terms.finish() && sum.vanishes();
    }
}
