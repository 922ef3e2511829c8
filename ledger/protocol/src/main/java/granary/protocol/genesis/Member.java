package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.PublicKey;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * A member of the consortium, such as a cooperative, a bank or the exchange. Its clients authenticate with
 * {@code clientKey} when they connect.
 *
 * @param governanceKey signs charters and recoveries. On a ledger from before version 3 it is the client key, until a charter names another
 */
public record Member(String name, PublicKey clientKey, PublicKey governanceKey) implements Encodable {
    /** Creates a member as a genesis of version 2 has it. */
    public Member(String name, PublicKey clientKey) {
        this(name, clientKey, clientKey);
    }

    /** Finds the member that a user gave by its number, or by its name in any case. */
    public static OptionalInt numberOf(String word, List<Member> members) {
        return IntStream.range(0, members.size())
                .filter(number -> Integer.toString(number).equals(word)
                        || members.get(number).name().equalsIgnoreCase(word))
                .findFirst();
    }

    /** Whether the member has a say in charters. One that was removed has none. */
    public boolean governs() {
        return !governanceKey.equals(PublicKey.NONE);
    }

    /** Whether the key that its gateways hold also votes. */
    public boolean governsByClientKey() {
        return governs() && governanceKey.equals(clientKey);
    }

    /** A removed member may have none. What stands in its place is a point of small order, so never check a signature by it. */
    public boolean hasClientKey() {
        return !clientKey.equals(PublicKey.NONE);
    }

    /** A client key that still governs is replaced in both roles. */
    public Member withClientKey(PublicKey key) {
        return new Member(name, key, governsByClientKey() ? key : governanceKey);
    }

    public Member removed() {
        return new Member(name, PublicKey.NONE);
    }

    public Member withGovernanceKey(PublicKey key) {
        return new Member(name, clientKey, key);
    }

    /** Writes the name and the client key. Each layout has its own place for the governance key. */
    @Override
    public void write(LayoutWriter out) {
        out.text(name).put(clientKey);
    }
}
