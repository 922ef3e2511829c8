package granary.protocol.genesis;

/**
 * How many dispersers share the load, and when they cut. For comparing batch sizes with one build, so it is read from the
 * environment, which every process of a local network inherits.
 *
 * @param timerMillis each disperser's own time between cuts, or 0 for the shared beat
 */
public record Batching(int dispersers, int timerMillis) {
    public static final Batching CHOSEN = new Batching(setting("DISPERSERS", 4), setting("CUT_TIMER_MS", 0));

    /** Half as much again as one disperser will use, so that quotas never decide the comparison. */
    public int batchesPerSecondEach() {
        return 1500 / (timerMillis == 0 ? 100 : timerMillis);
    }

    private static int setting(String name, int otherwise) {
        String value = System.getenv(name);
        return value == null ? otherwise : Integer.parseInt(value);
    }
}
