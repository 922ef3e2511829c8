package granary.protocol.request;

/**
 * How a {@link Requester} treats one kind of request.
 *
 * @param leastTimeoutMillis the shortest wait for an answer before more peers are asked
 * @param mostTimeoutMillis the longest, while most peers are slow
 * @param mostSilentMillis the longest while no peer answers anything, which shows that the answers are not merely queued
 * @param retryMillis how far the wait backs off, and the longest wait once every peer that was asked has refused
 * @param lostMillis a peer is asked the same again only after it has said nothing about it for this long. If this is
 *     zero, it is asked again whenever its turn comes
 * @param openPerPeer the requests that may be open at one peer
 * @param shunMillis for how long a peer that sent something false is not asked
 */
public record RequestPolicy(
        Priority priority,
        long leastTimeoutMillis,
        long mostTimeoutMillis,
        long mostSilentMillis,
        long retryMillis,
        long lostMillis,
        int openPerPeer,
        long shunMillis) {
    /** Returns a policy for answers that are so small that a copy of one does little harm. */
    public static RequestPolicy of(
            Priority priority, long leastTimeoutMillis, long mostTimeoutMillis, long retryMillis) {
        return new RequestPolicy(
                priority,
                leastTimeoutMillis,
                mostTimeoutMillis,
                mostTimeoutMillis,
                retryMillis,
                0,
                Integer.MAX_VALUE,
                0);
    }

    /** Returns this policy with another {@link #mostSilentMillis}. */
    public RequestPolicy silentAtMost(long millis) {
        return new RequestPolicy(
                priority,
                leastTimeoutMillis,
                mostTimeoutMillis,
                millis,
                retryMillis,
                lostMillis,
                openPerPeer,
                shunMillis);
    }
}
