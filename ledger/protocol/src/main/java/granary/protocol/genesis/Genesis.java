package granary.protocol.genesis;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.PublicKey;
import java.util.HashSet;
import java.util.List;

/**
 * The network's founding configuration and only root of trust: its members, committees, keys and parameters. Its hash
 * names the network.
 */
public final class Genesis extends Epoch implements Encodable {
    private final String name;
    private final long createdMillis;
    private final Timing timing;
    private final OpeningAccountsDigest accounts;
    private final Hash network;
    private final Terms terms;
    private final Volumes volumes;
    private final boolean predatesPaymentKeys;

    /** Creates a genesis with the standard capacity. A new ledger starts with the newest version of the protocol. */
    public Genesis(
            String name,
            long createdMillis,
            Timing timing,
            List<Member> members,
            List<Committee> committees,
            OpeningAccountsDigest accounts) {
        this(name, createdMillis, timing, standardCapacity(members, committees), members, committees, accounts);
    }

    public Genesis(
            String name,
            long createdMillis,
            Timing timing,
            Capacity capacity,
            List<Member> members,
            List<Committee> committees,
            OpeningAccountsDigest accounts) {
        this(
                ProtocolVersions.newest(),
                name,
                createdMillis,
                timing,
                capacity,
                members,
                committees,
                accounts,
                Volumes.STANDARD,
                false);
    }

    private Genesis(
            int version,
            String name,
            long createdMillis,
            Timing timing,
            Capacity capacity,
            List<Member> members,
            List<Committee> committees,
            OpeningAccountsDigest accounts,
            Volumes volumes,
            boolean predatesPaymentKeys) {
        super(members, committees, capacity);
        MalformedException.require(createdMillis >= 0, "the creation time cannot be negative");
        MalformedException.require(accounts.count() > 0, "there must be at least one account");
        checkOwnersAndKeys();
        capacity.misfit(members.size(), storage()).ifPresent(problem -> {
            throw new MalformedException(problem);
        });
        terms = new Terms(version, members, ordering(), storage(), execution(), capacity, List.of(), Bytes.EMPTY);
        this.predatesPaymentKeys = predatesPaymentKeys;
        this.name = name;
        this.createdMillis = createdMillis;
        this.timing = timing;
        this.accounts = accounts;
        this.volumes = volumes;
        network = HashDomain.GENESIS.hash(this);
    }

    @Override
    public long number() {
        return FIRST_EPOCH;
    }

    @Override
    public int version() {
        return terms.version();
    }

    @Override
    public Hash charterHash() {
        return network;
    }

    @Override
    public Terms terms() {
        return terms;
    }

    @Override
    public Terms predecessors() {
        return terms();
    }

    @Override
    public Start start() {
        return new Start(0, createdMillis);
    }

    @Override
    public List<Epoch> history() {
        return List.of(this);
    }

    @Override
    public Genesis genesis() {
        return this;
    }

    /** Returns this genesis as one that release 0.2 wrote. It names the same network. */
    public Genesis fromBeforePaymentKeys() {
        return new Genesis(
                version(),
                name,
                createdMillis,
                timing,
                capacity(),
                members(),
                List.of(ordering(), storage(), execution()),
                accounts,
                volumes,
                true);
    }

    /** Returns a genesis that differs only in the length of its volumes, and so names another network. */
    public Genesis with(Volumes other) {
        return new Genesis(
                version(),
                name,
                createdMillis,
                timing,
                capacity(),
                members(),
                List.of(ordering(), storage(), execution()),
                accounts,
                other,
                predatesPaymentKeys);
    }

    /** Returns a genesis that differs only in the version of the protocol that it starts with, and so names another network. */
    public Genesis atVersion(int other) {
        return new Genesis(
                other,
                name,
                createdMillis,
                timing,
                capacity(),
                members(),
                List.of(ordering(), storage(), execution()),
                accounts,
                volumes,
                predatesPaymentKeys);
    }

    public Volumes volumes() {
        return volumes;
    }

    /** Whether payers may have used keys that the ledger did not see. The file says so, and the hash does not cover it. */
    public boolean predatesPaymentKeys() {
        return predatesPaymentKeys;
    }

    /** Returns this same network, with its nodes at other addresses. */
    public Genesis withAddressesOf(List<Committee> moved) {
        var same = new Genesis(
                version(),
                name,
                createdMillis,
                timing,
                capacity(),
                members(),
                moved,
                accounts,
                volumes,
                predatesPaymentKeys);
        MalformedException.require(same.network.equals(network), "more than the nodes' addresses has changed");
        return same;
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public long createdMillis() {
        return createdMillis;
    }

    @Override
    public Timing timing() {
        return timing;
    }

    @Override
    public OpeningAccountsDigest accounts() {
        return accounts;
    }

    @Override
    public Hash network() {
        return network;
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(version()).text(name).i64(createdMillis).put(timing);
        out.u16(members().size()).each(members());
        out.put(ordering()).put(storage()).put(execution()).put(accounts);
        out.put(capacity());
        if (!volumes.equals(Volumes.STANDARD)) {
            out.i32(volumes.blocks());
        }
    }

    private void checkOwnersAndKeys() {
        var keys = new HashSet<PublicKey>();
        for (Member member : members()) {
            MalformedException.require(keys.add(member.clientKey()), "the key of " + member.name() + " is used twice");
            MalformedException.require(
                    member.governanceKey().equals(member.clientKey()), "only a charter can name a governance key");
        }
        for (NodeId node : nodes()) {
            Seat seat = seat(node);
            MalformedException.require(
                    seat.member() >= 0 && seat.member() < members().size(), node + " belongs to no member");
            MalformedException.require(keys.add(seat.key()), "the key of " + node + " is used twice");
        }
    }

    private static Capacity standardCapacity(List<Member> members, List<Committee> committees) {
        int storageNodes = committees.stream()
                .filter(committee -> committee.layer() == Layer.STORAGE)
                .mapToInt(Committee::size)
                .sum();
        return Capacity.standard(members.size(), storageNodes);
    }
}
