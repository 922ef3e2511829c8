package granary.member.ceremony;

import granary.files.settings.HostAndPort;
import granary.member.accounts.FoundingHoldings;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.Signable;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * One member's public contribution to genesis: its name, keys, nodes, assets and accounts. All of it is public.
 *
 * @param network the name that the members have chosen; the hash does not exist yet
 * @param observerKey absent only from the descriptions of releases before 0.5, whose client keys govern
 */
public record MemberDescription(
        String network, Member member, Optional<PublicKey> observerKey, List<Node> nodes, FoundingHoldings holdings)
        implements Encodable {
    public record Node(Layer layer, HostAndPort address, PublicKey key) implements Encodable {
        @Override
        public void write(LayoutWriter out) {
            out.text(layer.toString()).text(address.toString()).put(key);
        }
    }

    public MemberDescription {
        requirePlain(network);
        requirePlain(member.name());
        MalformedException.require(
                observerKey.isEmpty() == member.governsByClientKey(),
                "a member needs a governance key and an observer's key of their own");
        MalformedException.require(
                observerKey.isEmpty() || member.governanceKey().isAcceptable(),
                "the governance key is not a key that can sign");
        nodes = List.copyOf(nodes);
    }

    /** People decide by reading these names, so none may move a terminal's cursor or hide in look-alike letters. */
    static void requirePlain(String name) {
        MalformedException.require(
                name.length() <= 64 && name.matches("[!-~]+( [!-~]+)*"),
                "a name must be 1 to 64 printable ASCII characters, with single spaces between its words");
    }

    /**
     * Commands take a member by its number, or by its name in any case, so each name must mean only one. A ledger that was
     * founded with other names still opens.
     */
    static void requireUnambiguous(List<String> names) {
        var taken = new TreeSet<String>(String.CASE_INSENSITIVE_ORDER);
        for (String name : names) {
            MalformedException.require(
                    !name.matches("[0-9]+"), "a member's name cannot have only digits, as " + name + " has");
            MalformedException.require(taken.add(name), "two members are called " + name);
        }
    }

    /**
     * Returns the keys that must sign the description, as proof of possession. Accounts' keys are left out: one may be
     * a customer's, and a wrong one harms only its own account. So is the governance key, which may be offline already.
     */
    List<PublicKey> keysToProve() {
        return Stream.concat(Stream.of(member.clientKey()), nodes.stream().map(Node::key))
                .toList();
    }

    byte[] bytesToSign() {
        return Genesis.bytesToSignBeforeGenesis(
                new Signable.About(Signable.Kind.DESCRIPTION, HashDomain.DESCRIPTION.hash(this)));
    }

    @Override
    public void write(LayoutWriter out) {
        out.text(network).put(member).u16(nodes.size()).each(nodes).put(holdings);
        observerKey.ifPresent(key -> out.put(member.governanceKey()).put(key));
    }
}
