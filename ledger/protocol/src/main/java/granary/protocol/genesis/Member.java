package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.PublicKey;

/**
 * A member of the consortium, such as a cooperative, a bank or the exchange. Its clients authenticate with
 * {@code clientKey} when they connect.
 *
 * @param governanceKey signs charters. It is the client key until a charter names an offline key
 */
public record Member(String name, PublicKey clientKey, PublicKey governanceKey) implements Encodable {
    /** Creates a member as genesis has it. */
    public Member(String name, PublicKey clientKey) {
        this(name, clientKey, clientKey);
    }

    /** Whether the member has a say in charters. One that was removed has none. */
    public boolean governs() {
        return !governanceKey.equals(PublicKey.NONE);
    }

    public Member withGovernanceKey(PublicKey key) {
        return new Member(name, clientKey, key);
    }

    /** Writes what genesis has. In a charter the governance key follows. */
    @Override
    public void write(LayoutWriter out) {
        out.text(name).put(clientKey);
    }
}
