package granary.protocol.membership;

/** Where a node can be dialed. */
public record Address(String host, int port) {
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
