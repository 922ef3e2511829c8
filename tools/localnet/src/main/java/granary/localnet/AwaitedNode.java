package granary.localnet;

import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Terms;
import granary.protocol.membership.Directory;
import granary.protocol.message.MembershipStatus;
import granary.runtime.monitor.PrintableText;
import java.util.Comparator;
import java.util.List;

/**
 * A node of the pending charter that has not signed <i>ready</i>, by the word of most nodes that answered.
 *
 * @param owner the name of its member
 * @param reason what the node itself says that it is waiting for
 */
public record AwaitedNode(NodeId seat, boolean newcomer, String owner, String reason) {
    private static final int MAX_REASON_CHARS = 300;

    public static List<AwaitedNode> allOf(Directory directory, List<NodeReport> seated, List<NodeReport> newcomers) {
        Charter charter = directory.amendment().map(Amendment::charter).orElse(null);
        if (charter == null) {
            return List.of();
        }
        Hash hash = charter.hash();
        List<MembershipStatus> tallies = NodeReport.memberships(seated).stream()
                .filter(told -> told.amendments().stream()
                        .anyMatch(known -> known.pending() && known.charter().equals(hash)))
                .toList();
        Terms next = charter.terms();
        List<NodeId> changing = next.newcomersSince(directory.epoch().terms());
        return next.seated().stream()
                .filter(seat -> 2
                                * tallies.stream()
                                        .filter(told -> told.awaited().contains(seat))
                                        .count()
                        > tallies.size())
                .map(seat -> new AwaitedNode(
                        seat,
                        changing.contains(seat),
                        next.members().get(next.seat(seat).member()).name(),
                        reasonOf(seat, changing.contains(seat) ? newcomers : seated)))
                .sorted(Comparator.comparing(node -> !node.newcomer))
                .toList();
    }

    private static String reasonOf(NodeId seat, List<NodeReport> reports) {
        return reports.stream()
                .filter(report -> report.node().equals(seat))
                .flatMap(report -> report.membership().stream())
                .map(told -> told.obstacle().isEmpty()
                        ? "its signature has not come"
                        : PrintableText.of(told.obstacle(), MAX_REASON_CHARS))
                .findFirst()
                .orElse("it does not answer");
    }

    @Override
    public String toString() {
        return "%s%s of %s: %s".formatted(newcomer ? "the newcomer " : "", seat, owner, reason);
    }
}
