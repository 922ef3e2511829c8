package granary.protocol.limit;

import granary.protocol.genesis.Peer;

/** A limit on what peers are served. Work is charged after it is done. */
public interface PeerRate {
    /** Returns zero if the peer may be served now. Otherwise the wait is an estimate, since the shares may change. */
    long waitMillis(Peer peer);

    void charge(Peer peer, long cost);
}
