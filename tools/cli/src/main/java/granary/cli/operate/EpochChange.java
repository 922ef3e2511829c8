package granary.cli.operate;

import granary.cli.folder.LedgerAccess;
import granary.localnet.AwaitedNode;
import granary.localnet.NodeReport;
import granary.protocol.charter.Amendment;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Role;
import granary.protocol.genesis.Terms;
import granary.protocol.membership.Directory;
import granary.protocol.message.MembershipStatus;
import granary.protocol.message.MembershipStatus.KnownAmendment;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The part of the status that is about epochs: vacant seats, amendments, whoever is awaited, and leavers. It repeats what nodes say. */
final class EpochChange {
    private static final int MOST_AWAITED_LISTED = 10;

    private final Directory directory;
    private final List<MembershipStatus> told;
    private final List<NodeReport> newcomers;
    private final List<NodeReport> leavers;
    private final List<KnownAmendment> amendments;
    private final List<AwaitedNode> awaited;

    EpochChange(LedgerAccess network, List<NodeReport> seated) {
        directory = network.directory();
        newcomers = network.statusOf(Role.NEWCOMER);
        leavers = network.statusOf(Role.LEAVER).stream()
                .filter(NodeReport::hasAnswered)
                .toList();
        told = NodeReport.memberships(seated);
        amendments = amendmentsOf(directory, told);
        awaited = AwaitedNode.allOf(directory, seated, newcomers);
    }

    /**
     * A member submits to every node, so only what most of those that answered say of a charter is shown. Honest nodes may hold different
     * signatures of one charter, so each is counted apart.
     */
    static List<KnownAmendment> vouchedAmong(List<MembershipStatus> told, long epoch) {
        Predicate<Predicate<KnownAmendment>> mostSay = claim -> 2
                        * told.stream()
                                .filter(node -> node.epoch() == epoch
                                        && node.amendments().stream().anyMatch(claim))
                                .count()
                > told.size();
        Map<KnownAmendment, Long> counts = told.stream()
                .filter(node -> node.epoch() == epoch)
                .flatMap(node ->
                        node.amendments().stream().map(EpochChange::bare).distinct())
                .collect(Collectors.groupingBy(known -> known, LinkedHashMap::new, Collectors.counting()));
        return counts.keySet().stream()
                .filter(charter -> 2 * counts.getOrDefault(charter, 0L) > told.size())
                .map(charter -> {
                    Predicate<KnownAmendment> same = known -> known.charter().equals(charter.charter());
                    return new KnownAmendment(
                            charter.charter(),
                            charter.deadlineMillis(),
                            mostSay.test(same.and(KnownAmendment::pending)),
                            IntStream.range(0, Terms.MAX_MEMBERS)
                                    .boxed()
                                    .filter(member -> mostSay.test(
                                            same.and(known -> known.signers().contains(member))))
                                    .toList());
                })
                .toList();
    }

    private static KnownAmendment bare(KnownAmendment known) {
        return new KnownAmendment(known.charter(), known.deadlineMillis(), false, List.of());
    }

    /** The directory's own amendment is proven by its signatures, and needs no node's word. */
    private static List<KnownAmendment> amendmentsOf(Directory directory, List<MembershipStatus> told) {
        var byCharter = new LinkedHashMap<Hash, KnownAmendment>();
        Stream.concat(
                        directory.amendment().stream()
                                .filter(proven -> System.currentTimeMillis()
                                        <= proven.charter().deadlineMillis())
                                .map(proven -> KnownAmendment.of(proven, true)),
                        vouchedAmong(told, directory.epoch().number()).stream())
                .forEach(known -> byCharter.putIfAbsent(known.charter(), known));
        return List.copyOf(byCharter.values());
    }

    Map<String, Object> asJson(boolean withMetrics) {
        Epoch epoch = directory.epoch();
        Terms next = directory.amendment().map(Amendment::terms).orElse(epoch.terms());
        Terms last = epoch.predecessors();
        var json = new LinkedHashMap<String, Object>();
        json.put("protocol_version", epoch.version());
        json.put("vacant", vacant());
        json.put(
                "amendments",
                amendments.stream()
                        .map(known -> new TreeMap<>(Map.of(
                                "hash",
                                known.charter().toString(),
                                "deadline_ms",
                                known.deadlineMillis(),
                                "pending",
                                known.pending(),
                                "unsigned",
                                unsigned(known))))
                        .toList());
        json.put(
                "awaited",
                awaited.stream()
                        .map(node -> new TreeMap<>(Map.of(
                                "node",
                                node.seat().toString(),
                                "newcomer",
                                node.newcomer(),
                                "member",
                                node.owner(),
                                "reason",
                                node.reason())))
                        .toList());
        json.put(
                "newcomers",
                newcomers.stream()
                        .map(report -> StatusCommand.asJson(next, report, withMetrics))
                        .toList());
        json.put(
                "leavers",
                leavers.stream()
                        .map(report -> StatusCommand.asJson(last, report, withMetrics))
                        .toList());
        return json;
    }

    List<String> inWords() {
        var lines = new ArrayList<>(aboutVersions());
        if (!vacant().isEmpty()) {
            lines.add("\nVacant, and counted as faults: " + String.join(", ", vacant()) + ".");
        }
        for (KnownAmendment known : amendments) {
            lines.add("%nThe charter %s lapses at %s."
                    .formatted(
                            known.charter(),
                            Instant.ofEpochMilli(known.deadlineMillis()).truncatedTo(ChronoUnit.SECONDS)));
            if (known.pending()) {
                lines.add("It has its members' signatures, and needs %s to be ready."
                        .formatted(raisesVersion() ? "every node" : "every newcomer and a quorum of each layer"));
                awaited.stream().limit(MOST_AWAITED_LISTED).forEach(node -> lines.add("  Awaited is " + node + "."));
                if (awaited.size() > MOST_AWAITED_LISTED) {
                    lines.add("  So are %d more, which --json lists.".formatted(awaited.size() - MOST_AWAITED_LISTED));
                }
            } else {
                lines.add("It has %d of the %d members' signatures that it needs. Still to sign: %s."
                        .formatted(
                                known.signers().size(),
                                Amendment.signaturesNeeded(directory.epoch()),
                                String.join(", ", unsigned(known))));
            }
        }
        lines.addAll(aboutLeavers(Role.LEAVER, " are still needed. Keep them running."));
        lines.addAll(aboutLeavers(Role.RETIRED, " have retired. Stop them, delete their data and erase their keys."));
        return lines;
    }

    private boolean raisesVersion() {
        return directory
                .amendment()
                .filter(next -> next.terms().version() > directory.epoch().version())
                .isPresent();
    }

    private List<String> aboutVersions() {
        Epoch epoch = directory.epoch();
        var lines = new ArrayList<String>();
        long upgraded = told.stream()
                .filter(node -> node.newestVersion() > epoch.version())
                .count();
        if (upgraded > 0) {
            lines.add("%nThe ledger runs version %d of the protocol. %d of its %d nodes can run version %d."
                    .formatted(epoch.version(), upgraded, epoch.terms().seated().size(), epoch.version() + 1));
        }
        ProtocolVersions.obstacleIn(epoch)
                .ifPresent(words -> lines.add("\nOther commands will fail, because " + words + "."));
        return lines;
    }

    private List<String> aboutLeavers(Role role, String sentence) {
        List<String> seats = leavers.stream()
                .filter(report ->
                        report.membership().filter(own -> own.role() == role).isPresent())
                .map(report -> report.node().toString())
                .toList();
        return seats.isEmpty() ? List.of() : List.of("\nThe leavers of " + String.join(", ", seats) + sentence);
    }

    private List<String> vacant() {
        Epoch epoch = directory.epoch();
        return epoch.nodes().stream()
                .filter(node -> epoch.seat(node).isVacant())
                .map(NodeId::toString)
                .toList();
    }

    private List<String> unsigned(KnownAmendment known) {
        List<Member> members = directory.epoch().members();
        return IntStream.range(0, members.size())
                .filter(member ->
                        members.get(member).governs() && !known.signers().contains(member))
                .mapToObj(member -> members.get(member).name())
                .toList();
    }
}
