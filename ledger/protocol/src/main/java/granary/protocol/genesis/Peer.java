package granary.protocol.genesis;

/** The authenticated node or client at the other end of a link. A {@link NodeId} is the present holder of its seat. */
public sealed interface Peer permits NodeId, ClientId, Guest, Outsider {
    /** Returns the owner of the key with which the peer authenticated. */
    Principal principal();
}
