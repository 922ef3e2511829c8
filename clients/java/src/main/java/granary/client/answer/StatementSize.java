package granary.client.answer;

/**
 * How much of a period a statement may hold.
 *
 * @param pageEntries a period with more entries is cut to its latest part, which has at most so many, or else those of one
 *     block. The statement's own start shows that, and is the end of the next page's period
 * @param maxEntries if there are still more than this, the answer is {@link StatementAnswer.TooLong}
 */
public record StatementSize(int pageEntries, int maxEntries) {
    public StatementSize {
        if (pageEntries < 1) {
            throw new IllegalArgumentException("a page has at least one entry");
        }
    }

    /** The period is never cut. */
    public static StatementSize whole(int maxEntries) {
        return new StatementSize(Integer.MAX_VALUE, maxEntries);
    }
}
