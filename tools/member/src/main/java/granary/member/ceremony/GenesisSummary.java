package granary.member.ceremony;

import granary.client.trade.Amounts;
import granary.client.trade.OperationDescriptions;
import granary.execution.HeapRequirement;
import granary.files.settings.HostAndPort;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.Timing;
import granary.protocol.genesis.Volumes;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Operation.DefineAsset;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Describes in plain words everything that a member agrees to by signing a genesis proposal. */
public record GenesisSummary(GenesisProposal proposal, long nowMillis) {
    /** What is said wherever a trial's genesis is read or signed. */
    public static final String TRIAL =
            "This network is a TRIAL: one member may own enough nodes to forge results. Keep nothing of value on it";

    private static final long CLOCK_SLACK_MILLIS = 60_000;

    /** One member's accounts in one asset. */
    private record Position(long accounts, BigInteger balance) {
        Position plus(Position other) {
            return new Position(accounts + other.accounts, balance.add(other.balance));
        }
    }

    public String inWords() {
        Genesis genesis = proposal.genesis();
        List<SortedMap<AssetId, Position>> holdings = holdings();
        var lines = new ArrayList<String>();
        lines.add("The network '%s' begins at %s. Its hash is%n  %s%n"
                .formatted(genesis.name(), Instant.ofEpochMilli(genesis.createdMillis()), genesis.network()));
        for (int member = 0; member < holdings.size(); member++) {
            lines.addAll(aboutMember(member, holdings.get(member)));
        }
        Stream.of(Layer.values())
                .map(genesis::committee)
                .map(GenesisSummary::aboutLayer)
                .forEach(lines::add);
        proposal.accounts().assets().forEach(asset -> lines.add(aboutAsset(asset, holdings)));
        lines.add(
                "There are %,d founding accounts.".formatted(genesis.accounts().count()));
        lines.add("A transfer may run from %,d ms before its id's time until %,d ms after. A batch lives %,d ms."
                .formatted(
                        genesis.timing().idSkewMillis(),
                        genesis.timing().idWindowMillis(),
                        genesis.timing().batchLifetimeMillis()));
        lines.add(genesis.terms().pruning().inWords());
        lines.addAll(aboutTerms(genesis, HeapRequirement.of(genesis, proposal.accounts())));
        return String.join("\n", lines);
    }

    /** Lists what the members may agree to, but should not overlook. */
    public List<String> warnings() {
        Genesis genesis = proposal.genesis();
        var warnings = new ArrayList<String>();
        if (genesis.isTrial()) {
            warnings.add(TRIAL);
        }
        if (genesis.hazards().isEmpty()) {
            warnings.addAll(genesis.ownershipWarnings());
        }
        Stream.of(Layer.values())
                .map(genesis::committee)
                .map(GenesisSummary::crowdedHosts)
                .forEach(warnings::addAll);
        Timing timing = genesis.timing();
        if (!timing.equals(Timing.STANDARD.withPace(timing.tickMillis(), timing.delayMillis()))) {
            warnings.add("its periods are not the standard ones, so 'granary ceremony assemble' did not make it");
        }
        if (!genesis.volumes().equals(Volumes.STANDARD)) {
            warnings.add("its volumes have only %,d blocks, which is meant for tests and makes very many files"
                    .formatted(genesis.volumes().blocks()));
        }
        if (genesis.createdMillis() > nowMillis + CLOCK_SLACK_MILLIS) {
            warnings.add("by this machine's clock it begins in the future, and nothing can be ordered before then");
        }
        return warnings;
    }

    private List<SortedMap<AssetId, Position>> holdings() {
        var holdings = new ArrayList<SortedMap<AssetId, Position>>();
        proposal.genesis().members().forEach(_ -> holdings.add(new TreeMap<>()));
        proposal.accounts().stream()
                .forEach(account -> holdings.get(proposal.genesis().memberOf(account.number()))
                        .merge(
                                account.asset(),
                                new Position(1, BigInteger.valueOf(account.balance())),
                                Position::plus));
        return holdings;
    }

    /** The issuer owes the whole supply, including the balances that other members have listed. */
    private String aboutAsset(DefineAsset asset, List<SortedMap<AssetId, Position>> holdings) {
        BigInteger issued = holdings.stream()
                .map(own -> own.get(asset.asset()))
                .filter(Objects::nonNull)
                .map(Position::balance)
                .reduce(BigInteger.ZERO, BigInteger::add);
        String goods = switch (asset.goods()) {
            case Goods.Currency currency -> currency.name();
            case Goods.Grain grain ->
                "%s of %s, %s, %d".formatted(grain.measure(), grain.commodity(), grain.grade(), grain.cropYear());
        };
        return "%s is issued by %s with account %d, which thereby owes %s %s.%s"
                .formatted(
                        asset.asset(),
                        proposal.genesis().members().get(asset.asset().member()).name(),
                        asset.issuer(),
                        Amounts.grouped(issued, asset.goods().scale()),
                        goods,
                        OperationDescriptions.warning(asset.asset(), asset.powers()));
    }

    private List<String> aboutMember(int index, SortedMap<AssetId, Position> holding) {
        Genesis genesis = proposal.genesis();
        Member member = genesis.members().get(index);
        var lines = new ArrayList<String>();
        lines.add(member.name() + (proposal.signed().isSignedBy(index) ? " (has signed)" : " (has not signed)"));
        lines.add("  key " + member.clientKey());
        if (!member.governsByClientKey()) {
            lines.add("  governance key " + member.governanceKey());
        }
        genesis.observerKeyOf(index).ifPresent(key -> lines.add("  observer's key " + key));
        RecordLimits limits = genesis.capacity().limitsOf(index);
        lines.add("  room for %,d accounts and %,d holds. Its serial S is the account %d S + %d"
                .formatted(limits.accounts(), limits.holds(), genesis.members().size(), index));
        for (DefineAsset asset : proposal.accounts().assets()) {
            Position position = holding.get(asset.asset());
            if (position != null) {
                lines.add("  %,d account%s holding %s %s"
                        .formatted(
                                position.accounts,
                                position.accounts == 1 ? "" : "s",
                                Amounts.grouped(position.balance, asset.goods().scale()),
                                asset.asset()));
            }
        }
        lines.add("  %,d transfers a second reserved, sent %s"
                .formatted(
                        genesis.capacity().reservations().get(index),
                        genesis.disperserOf(index)
                                .map(node -> "first through " + node)
                                .orElse("in its own lane")));
        for (NodeId node : GenesisProposal.nodesOf(genesis, index)) {
            lines.add("  %-13s at %s".formatted(node, HostAndPort.of(genesis.seat(node))));
        }
        lines.add("");
        return lines;
    }

    private static List<String> aboutTerms(Genesis genesis, HeapRequirement heap) {
        Capacity capacity = genesis.capacity();
        int reserved =
                capacity.reservations().stream().mapToInt(Integer::intValue).sum();
        return List.of(
                "The ledger takes up to %,d transfers a second, of which %,d are reserved. All share what is not used."
                        .formatted(capacity.perSecond(), reserved),
                "A tick lasts %,d ms, and a message between honest parties should take at most %,d ms."
                        .formatted(
                                genesis.timing().tickMillis(), genesis.timing().delayMillis()),
                "Each executor needs %s.".formatted(heap.inWords()));
    }

    private static String aboutLayer(Committee layer) {
        return "The %s layer has %d nodes, works while %d of them do, and survives %d faulty."
                .formatted(layer.layer(), layer.size(), layer.liveQuorum(), layer.faults());
    }

    private static List<String> crowdedHosts(Committee layer) {
        var hosted = new TreeMap<String, Integer>();
        layer.seats().forEach(seat -> hosted.merge(seat.host(), 1, Integer::sum));
        return hosted.entrySet().stream()
                .filter(host -> host.getValue() > layer.faults())
                .map(host -> "the host %s runs %d of the %d %s nodes, but that layer survives only %d faulty"
                        .formatted(host.getKey(), host.getValue(), layer.size(), layer.layer(), layer.faults()))
                .toList();
    }
}
