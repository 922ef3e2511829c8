package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.PublicKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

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
    private final Choices choices;

    /** What a genesis may have besides its members, nodes and accounts. Only a copy is ever changed, before its genesis is made. */
    private static final class Choices {
        int version = ProtocolVersions.newest();
        Volumes volumes = Volumes.STANDARD;
        boolean predatesPaymentKeys;
        boolean trial;
        Pruning pruning = Pruning.NONE;
        Map<Integer, PublicKey> observerKeys = Map.of();
    }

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
        this(name, createdMillis, timing, capacity, members, committees, accounts, new Choices());
    }

    private Genesis(
            String name,
            long createdMillis,
            Timing timing,
            Capacity capacity,
            List<Member> members,
            List<Committee> committees,
            OpeningAccountsDigest accounts,
            Choices choices) {
        super(members, committees, capacity);
        MalformedException.require(createdMillis >= 0, "the creation time cannot be negative");
        MalformedException.require(accounts.count() > 0, "there must be at least one account");
        this.choices = choices;
        checkOwnersAndKeys();
        capacity.misfit(members.size(), storage())
                .or(() -> choices.pruning.misfit(choices.version, execution()))
                .ifPresent(problem -> {
                    throw new MalformedException(problem);
                });
        List<CharteredObserver> observers = new TreeMap<>(choices.observerKeys)
                .entrySet().stream()
                        .map(own ->
                                new CharteredObserver(members.get(own.getKey()).name(), own.getValue()))
                        .toList();
        terms = new Terms(
                choices.version,
                members,
                ordering(),
                storage(),
                execution(),
                capacity,
                observers,
                choices.pruning.asExtension());
        this.name = name;
        this.createdMillis = createdMillis;
        this.timing = timing;
        this.accounts = accounts;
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
        return changed(next -> next.predatesPaymentKeys = true);
    }

    /** Returns a genesis that differs only in the length of its volumes, and so names another network. */
    public Genesis with(Volumes other) {
        return changed(next -> next.volumes = other);
    }

    /** Returns a genesis that differs only in what it prunes, and so names another network. */
    public Genesis with(Pruning other) {
        return changed(next -> next.pruning = other);
    }

    /** Returns a genesis that differs only in the version of the protocol that it starts with, and so names another network. */
    public Genesis atVersion(int other) {
        return changed(next -> next.version = other);
    }

    /** Returns a genesis that differs only in whether it declares a trial, and so names another network. */
    public Genesis asTrial(boolean trial) {
        return changed(next -> next.trial = trial);
    }

    /** Returns a genesis that differs only in its members' observers, and so names another network. */
    public Genesis withObserverKeys(Map<Integer, PublicKey> byMember) {
        return changed(next -> next.observerKeys = Map.copyOf(byMember));
    }

    public Volumes volumes() {
        return choices.volumes;
    }

    /** Whether payers may have used keys that the ledger did not see. The file says so, and the hash does not cover it. */
    public boolean predatesPaymentKeys() {
        return choices.predatesPaymentKeys;
    }

    /** Whether the founders agreed that one member may own more of a layer than it survives. */
    public boolean isTrial() {
        return choices.trial;
    }

    public Optional<PublicKey> observerKeyOf(int member) {
        return Optional.ofNullable(choices.observerKeys.get(member));
    }

    /** Lists why nobody may sign or use this genesis. A ledger that was founded before these rules keeps running. */
    public List<String> hazards() {
        if (version() < ProtocolVersions.THIRD) {
            return List.of();
        }
        return Stream.concat(
                        isTrial()
                                ? Stream.empty()
                                : ownershipWarnings().stream().map("%s, and this is not declared a trial"::formatted),
                        members().stream()
                                .filter(Member::governsByClientKey)
                                .map(member -> member.name() + " has no governance key apart from its client key"))
                .toList();
    }

    /** Returns this same network, with its nodes at other addresses. */
    public Genesis withAddressesOf(List<Committee> moved) {
        var same = new Genesis(name, createdMillis, timing, capacity(), members(), moved, accounts, choices);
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
        if (hasAdditions()) {
            out.i32(volumes().blocks()).u8(isTrial() ? 1 : 0);
            for (int member = 0; member < members().size(); member++) {
                out.put(members().get(member).governanceKey())
                        .put(observerKeyOf(member).orElse(PublicKey.NONE));
            }
            out.raw(terms.extension().array());
        } else if (!volumes().equals(Volumes.STANDARD)) {
            out.i32(volumes().blocks());
        }
    }

    private Genesis changed(Consumer<Choices> change) {
        var next = new Choices();
        next.version = choices.version;
        next.volumes = choices.volumes;
        next.predatesPaymentKeys = choices.predatesPaymentKeys;
        next.trial = choices.trial;
        next.pruning = choices.pruning;
        next.observerKeys = choices.observerKeys;
        change.accept(next);
        return new Genesis(
                name,
                createdMillis,
                timing,
                capacity(),
                members(),
                List.of(ordering(), storage(), execution()),
                accounts,
                next);
    }

    /** Whether it has anything that version 2 has no place for. Every later genesis without hazards does. */
    private boolean hasAdditions() {
        return isTrial()
                || choices.pruning.prunes()
                || !choices.observerKeys.isEmpty()
                || !members().stream().allMatch(Member::governsByClientKey);
    }

    private void checkOwnersAndKeys() {
        MalformedException.require(
                choices.version >= ProtocolVersions.THIRD || !hasAdditions(),
                "before version 3 a genesis has no trial, no governance keys and no observers");
        var keys = new HashSet<PublicKey>();
        for (int index = 0; index < members().size(); index++) {
            Member member = members().get(index);
            Optional<PublicKey> observer = observerKeyOf(index);
            MalformedException.require(
                    member.governs() && !observer.equals(Optional.of(PublicKey.NONE)),
                    "a key of " + member.name() + " is all zeros");
            MalformedException.require(
                    keys.add(member.clientKey())
                            && (member.governsByClientKey() || keys.add(member.governanceKey()))
                            && observer.map(keys::add).orElse(true),
                    "a key of " + member.name() + " is used twice");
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
