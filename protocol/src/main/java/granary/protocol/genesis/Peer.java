package granary.protocol.genesis;

/** The other end of a link, as its pinned key proved it. */
public sealed interface Peer permits NodeId, ClientId {
    /** Whose key it proved. */
    Principal principal();
}
