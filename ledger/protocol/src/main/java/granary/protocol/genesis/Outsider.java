package granary.protocol.genesis;

import granary.protocol.crypto.PublicKey;

/**
 * A node whose key has retired, or whose key is unknown and answered at an address that this end dialed. It may only exchange
 * notices and directories, so no layer and no client's machine ever hears of it.
 */
public record Outsider(PublicKey key) implements Peer {
    @Override
    public Principal principal() {
        throw new IllegalStateException("an outsider has no seat");
    }

    @Override
    public String toString() {
        return "an outsider";
    }
}
