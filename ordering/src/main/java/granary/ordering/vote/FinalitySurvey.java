package granary.ordering.vote;

import static java.util.Objects.requireNonNull;

import granary.ordering.chain.HeldChain;
import granary.ordering.vote.JointRecovery.Plan;
import granary.ordering.vote.JointRecovery.Report;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OperatorMessage.LastFinal;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * The last final block that each storage node and executor has seen, asked while all orderers are stopped. It allows a
 * {@link JointRecovery} with so few whole orderers that the others may have finalized a block without them. If all three
 * rules hold, such a block never had an effect, and another may take its height.
 *
 * <ul>
 *   <li>One disk holds an unbroken chain up to the highest notarization and certificate on any disk. So a leader can build
 *       on it.
 *   <li>Every storage node and executor has answered, and that chain has the block that each one named.
 *   <li>No saved block can have been forgotten. A transfer is saved only under a seal, so it is enough that every quorum
 *       of executors has one whose answer is complete. It is also enough that more than f orderers are whole or vouched
 *       for, since no view above their certificates was then finalized.
 * </ul>
 *
 * <p>If the first rule fails, every orderer goes back to the highest notarized block that one disk holds with its ancestors,
 * as if all had lost what came after. The other two rules must hold for that chain, and no disk may know a later final block.
 *
 * <p>Either way every later block must extend that chain. A named block may have been final only through a descendant that is
 * lost, and Simplex lets a leader pass over a block whose view was nullified. So every orderer deletes the nullification of the
 * chain's last view, and its votes above the fence, which may be for a block that has passed over it.
 */
public record FinalitySurvey(SortedMap<NodeId, LastFinal> answers) {
    private static final String LET_THEM_EXCHANGE =
            "Start all orderers for a minute, so that they pass on what they hold, and begin again with new reports."
                    + " Whoever has run 'node recover' since its last report must run 'node report' before that start";

    /** Returns the nodes that must answer. */
    public static List<NodeId> nodesIn(Genesis genesis) {
        return Stream.concat(genesis.storage().nodes().stream(), genesis.execution().nodes().stream())
                .toList();
    }

    Plan judge(Genesis genesis, List<Report> reports) {
        List<NodeId> silent = nodesIn(genesis).stream()
                .filter(node -> !answers.containsKey(node))
                .toList();
        if (!silent.isEmpty()) {
            return new Plan.Refused(silent + " did not answer. Each must be running, and have no link to any orderer");
        }
        List<HeldChain> chains = chainsToBuildOn(reports);
        if (chains.isEmpty()) {
            return goingBack(genesis, reports);
        }
        for (NodeId node : nodesIn(genesis)) {
            LastFinal seen = requireNonNull(answers.get(node));
            if (chains.stream().noneMatch(chain -> chain.includesFinal(seen.height(), seen.block()))) {
                return new Plan.Refused(
                        "%s has seen block %d final, and no orderer holds it. Only a later copy of an orderer's data can help"
                                .formatted(node, seen.height()));
            }
        }
        return whyABlockMayBeForgotten(genesis, reports)
                .<Plan>map(Plan.Refused::new)
                .orElseGet(() -> new Plan.FenceThrough(
                        JointRecovery.highestCertifiedView(reports),
                        false,
                        OptionalLong.of(chains.getFirst().heldView())));
    }

    /** The orderers' word cannot stand in for the executors' here, since a block that is given up may have been final. */
    private Plan goingBack(Genesis genesis, List<Report> reports) {
        HeldChain longest = reports.stream()
                .map(Report::held)
                .max(Comparator.comparingLong(HeldChain::heldView))
                .orElseThrow();
        boolean losesNothingKnown = reports.stream()
                        .allMatch(report -> report.held().finalizedView() <= longest.heldView())
                && answers.values().stream().allMatch(seen -> longest.includesFinal(seen.height(), seen.block()));
        return losesNothingKnown
                        && unsureAmong(genesis.execution())
                                < genesis.execution().quorum()
                ? new Plan.FenceThrough(longest.heldView(), true, OptionalLong.of(longest.heldView()))
                : new Plan.Refused(
                        "no orderer holds the whole chain up to the last notarized block. " + LET_THEM_EXCHANGE);
    }

    private long unsureAmong(Committee executors) {
        return executors.nodes().stream()
                .filter(node -> !requireNonNull(answers.get(node)).complete())
                .count();
    }

    /** They all end on the same block. */
    private static List<HeldChain> chainsToBuildOn(List<Report> reports) {
        long certifiedView = JointRecovery.highestCertifiedView(reports);
        long notarizedView = reports.stream()
                .mapToLong(report -> report.held().notarizedView())
                .max()
                .orElseThrow();
        return reports.stream()
                .filter(report -> report.certifiedView() == certifiedView)
                .map(Report::held)
                .filter(held -> held.unbroken() && held.notarizedView() == notarizedView)
                .toList();
    }

    private Optional<String> whyABlockMayBeForgotten(Genesis genesis, List<Report> reports) {
        Committee executors = genesis.execution();
        long unsure = unsureAmong(executors);
        long current = reports.stream()
                .filter(report -> report.whole() || report.vouched())
                .count();
        return unsure < executors.quorum() || current > genesis.ordering().faults()
                ? Optional.empty()
                : Optional.of(
                        ("%d executors have not caught up since they last started, and may have sealed a block and forgotten it. "
                                        + "Only %d orderers are whole or vouched for, and without the executors it needs %d")
                                .formatted(unsure, current, genesis.ordering().faults() + 1));
    }
}
