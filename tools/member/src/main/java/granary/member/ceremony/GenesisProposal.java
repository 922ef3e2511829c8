package granary.member.ceremony;

import granary.client.trade.Amounts;
import granary.files.settings.HostAndPort;
import granary.member.accounts.FoundingHoldings;
import granary.member.accounts.ListedAsset;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.SignedGenesis;
import granary.protocol.register.AccountsFile;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.OpeningAccounts.Opening;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation.DefineAsset;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A proposed genesis and its opening accounts, with the members' signatures so far. The constructor validates the
 * names, the addresses and the accounts.
 */
public record GenesisProposal(SignedGenesis signed, OpeningAccounts accounts) {
    public GenesisProposal {
        checkNames(signed.genesis());
        checkAddresses(signed.genesis());
        accounts.forEachRecord(signed.genesis(), _ -> {});
    }

    public static GenesisProposal read(Path genesisFile) {
        SignedGenesis signed = GenesisFile.readSigned(genesisFile);
        return new GenesisProposal(signed, AccountsFile.readBeside(signed.genesis(), genesisFile));
    }

    /** Members, and so their nodes and accounts, are numbered by name: the order of the files changes nothing. */
    public static GenesisProposal assemble(
            List<MemberDescription> descriptions, NetworkTerms terms, LaneChoices lanes, long nowMillis) {
        List<MemberDescription> sorted = descriptions.stream()
                .sorted(Comparator.comparing(description -> description.member().name()))
                .toList();
        String network = sorted.getFirst().network();
        var observerKeys = new TreeMap<Integer, PublicKey>();
        for (MemberDescription description : sorted) {
            observerKeys.put(
                    observerKeys.size(),
                    description
                            .observerKey()
                            .orElseThrow(() -> new MalformedException(
                                    "an earlier release made the description of %s. It must run 'ceremony init' again with this one"
                                            .formatted(description.member().name()))));
            MalformedException.require(
                    description.network().equals(network),
                    "%s describes the network '%s', not '%s'"
                            .formatted(description.member().name(), description.network(), network));
        }
        OpeningAccounts accounts = openingAccounts(sorted);
        List<Member> members = sorted.stream().map(MemberDescription::member).toList();
        Capacity equal = terms.sharedEqually(
                members.size(), committee(Layer.STORAGE, sorted).size());
        var genesis = new Genesis(
                        network,
                        nowMillis,
                        terms.timing(),
                        lanes.appliedTo(
                                        equal,
                                        members.stream().map(Member::name).toList())
                                .withLimits(sorted.stream()
                                        .map(own -> own.holdings().limits())
                                        .toList()),
                        members,
                        Stream.of(Layer.values())
                                .map(layer -> committee(layer, sorted))
                                .toList(),
                        accounts.pin())
                .with(terms.volumes())
                .with(terms.pruning())
                .withObserverKeys(observerKeys);
        MemberDescription.requireUnambiguous(members.stream().map(Member::name).toList());
        return new GenesisProposal(SignedGenesis.byNobody(genesis), accounts);
    }

    /** Returns the same proposal, unsigned, and declared a trial. */
    public GenesisProposal asTrial() {
        return new GenesisProposal(SignedGenesis.byNobody(genesis().asTrial(true)), accounts);
    }

    public Genesis genesis() {
        return signed.genesis();
    }

    /** The accounts are written first, so that a genesis file is never without them. */
    public void write(Path genesisFile) {
        PublicFiles.write(
                GenesisFile.accountsBeside(genesisFile), accounts.packed().array());
        PublicFiles.write(genesisFile, GenesisFile.toJson(signed));
    }

    /** Lists why the member must not sign: the hazards of genesis, and how its own part differs from its description. */
    public List<String> departuresFrom(MemberDescription own) {
        int member = genesis().members().indexOf(own.member());
        if (member < 0) {
            return List.of("no member has your name and keys");
        }
        var departures = new ArrayList<>(genesis().hazards());
        if (!genesis().observerKeyOf(member).equals(own.observerKey())) {
            departures.add("your observer's key is not the one that you described");
        }
        if (!genesis().name().equals(own.network())) {
            departures.add(
                    "the network is called '%s', not '%s'".formatted(genesis().name(), own.network()));
        }
        departures.addAll(nodesUnlike(own));
        departures.addAll(departuresFrom(own.holdings(), member));
        return departures;
    }

    /** Lists how the member's nodes differ from those that it described. */
    public List<String> nodesUnlike(MemberDescription own) {
        var departures = new ArrayList<String>();
        List<MemberDescription.Node> seated = nodesOf(
                        genesis(), genesis().members().indexOf(own.member()))
                .stream()
                .map(this::described)
                .toList();
        own.nodes().stream()
                .filter(node -> !seated.contains(node))
                .forEach(node -> departures.add("it lacks your " + inWords(node)));
        seated.stream()
                .filter(node -> !own.nodes().contains(node))
                .forEach(node -> departures.add("it gives you a " + inWords(node) + ", which you did not describe"));
        return departures;
    }

    static OptionalInt holderOf(PublicKey memberKey, Genesis genesis) {
        return IntStream.range(0, genesis.members().size())
                .filter(member -> genesis.members().get(member).clientKey().equals(memberKey))
                .findFirst();
    }

    public static List<NodeId> nodesOf(Genesis genesis, int member) {
        return genesis.nodes().stream()
                .filter(node -> genesis.seat(node).member() == member)
                .toList();
    }

    private List<String> departuresFrom(FoundingHoldings own, int member) {
        List<String> names = genesis().members().stream().map(Member::name).toList();
        List<DefineAsset> founded = accounts.assets();
        var departures = new ArrayList<String>();
        if (!founded.stream()
                .filter(asset -> asset.asset().member() == member)
                .collect(Collectors.toSet())
                .equals(own.definitions(member, names.size()).collect(Collectors.toSet()))) {
            departures.add("your assets or their issuers are not those that you described");
        }
        departures.addAll(undescribedDebts(own, member));
        try {
            MemberDescription.requireUnambiguous(names);
        } catch (MalformedException e) {
            departures.add(String.valueOf(e.getMessage()));
        }
        try {
            List<Opening> given = accounts.stream()
                    .filter(account -> genesis().memberOf(account.number()) == member)
                    .toList();
            if (!given.equals(own.openings(member, names, founded).toList())) {
                departures.add("your accounts, their keys or their balances are not those that you described");
            }
        } catch (MalformedException e) {
            departures.add("it cannot hold " + e.getMessage());
        }
        if (!genesis().capacity().limitsOf(member).equals(own.limits())) {
            departures.add("your room for accounts and holds is not what you described");
        }
        return departures;
    }

    /** Each member lists its own balances, but their issuer owes them, so it declares their total beforehand. */
    private List<String> undescribedDebts(FoundingHoldings own, int member) {
        Map<AssetId, BigInteger> owed = accounts.stream()
                .filter(account ->
                        account.asset().member() == member && genesis().memberOf(account.number()) != member)
                .collect(Collectors.toMap(
                        Opening::asset, account -> BigInteger.valueOf(account.balance()), BigInteger::add));
        var departures = new ArrayList<String>();
        for (ListedAsset asset : own.assets()) {
            BigInteger held = owed.getOrDefault(new AssetId(member, asset.code()), BigInteger.ZERO);
            int scale = asset.goods().scale();
            if (!held.equals(asset.minorUnitsHeldByOthers())) {
                departures.add("other members open with %s of your %s, but you described %s"
                        .formatted(
                                Amounts.grouped(held, scale),
                                asset.code(),
                                Amounts.grouped(asset.minorUnitsHeldByOthers(), scale)));
            }
        }
        return departures;
    }

    private static OpeningAccounts openingAccounts(List<MemberDescription> members) {
        List<String> names = members.stream().map(own -> own.member().name()).toList();
        List<DefineAsset> assets = IntStream.range(0, names.size())
                .boxed()
                .flatMap(member -> members.get(member).holdings().definitions(member, names.size()))
                .toList();
        MalformedException.require(!assets.isEmpty(), "no member founds an asset, so no account could ever be opened");
        return OpeningAccounts.of(
                assets,
                IntStream.range(0, names.size())
                        .boxed()
                        .flatMap(member -> members.get(member).holdings().openings(member, names, assets))
                        .sorted(Comparator.comparingLong(Opening::number)));
    }

    private MemberDescription.Node described(NodeId node) {
        Seat seat = genesis().seat(node);
        return new MemberDescription.Node(node.layer(), HostAndPort.of(seat), seat.key());
    }

    private static String inWords(MemberDescription.Node node) {
        return "node for %s at %s with the key %s".formatted(node.layer(), node.address(), node.key());
    }

    private static Committee committee(Layer layer, List<MemberDescription> members) {
        var seats = new ArrayList<Seat>();
        for (int member = 0; member < members.size(); member++) {
            for (MemberDescription.Node node : members.get(member).nodes()) {
                if (node.layer() == layer) {
                    seats.add(new Seat(
                            member,
                            node.key(),
                            node.address().host(),
                            node.address().port()));
                }
            }
        }
        return new Committee(layer, seats);
    }

    private static void checkNames(Genesis genesis) {
        MemberDescription.requirePlain(genesis.name());
        var names = new HashSet<String>();
        for (Member member : genesis.members()) {
            MemberDescription.requirePlain(member.name());
            MalformedException.require(names.add(member.name()), "two members are called " + member.name());
        }
    }

    private static void checkAddresses(Genesis genesis) {
        var addresses = new HashSet<HostAndPort>();
        for (NodeId node : genesis.nodes()) {
            HostAndPort address =
                    HostAndPort.parse(HostAndPort.of(genesis.seat(node)).toString());
            MalformedException.require(addresses.add(address), "two nodes have the address " + address);
        }
    }
}
