package granary.protocol.genesis;

/** The authenticated node or client at the other end of a link. */
public sealed interface Peer permits NodeId, ClientId {
    /** Returns the owner of the key with which the peer authenticated. */
    Principal principal();
}
