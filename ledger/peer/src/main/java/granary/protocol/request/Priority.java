package granary.protocol.request;

/** Whether a transfer is waiting for an answer. */
public enum Priority {
    /** It is asked for at once, and served at once. */
    LIVE,
    /** It is for refill, repair, state sync or an audit, and yields to live work on both sides. */
    CATCHING_UP
}
