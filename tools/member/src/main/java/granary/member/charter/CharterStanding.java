package granary.member.charter;

import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.AmendmentRefusal.Reason;
import granary.protocol.charter.Charter;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.membership.Directory;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What has become of a submitted charter. Nodes may lie or run another release, and one that has made a charter pending is enough for it
 * to spread. So their word never makes it refused: only the submitter's own check does. Any other word counts once more nodes of a layer have given it than may lie.
 */
public sealed interface CharterStanding {
    record Enacted() implements CharterStanding {}

    record Pending() implements CharterStanding {}

    record NeedsSignatures(AmendmentRefusal lack) implements CharterStanding {}

    /** It can never be enacted. */
    record Refused(AmendmentRefusal refusal) implements CharterStanding {}

    /** Too few nodes have said that they took the charter, though one may have. The refusal is the commonest, if there was any. */
    record Unknown(Optional<AmendmentRefusal> unconfirmed) implements CharterStanding {}

    /** Returns the standing if the directory settles it. A deadline is not judged by this machine's clock alone. */
    static Optional<CharterStanding> byDirectory(AmendmentDraft draft, Directory known, long nowMillis) {
        Charter charter = draft.charter();
        Epoch epoch = known.epoch();
        if (epoch.knows(charter.epoch())
                && epoch.at(charter.epoch()).charterHash().equals(charter.hash())) {
            return Optional.of(new Enacted());
        }
        return finalRefusal(draft, known, Math.min(nowMillis, charter.deadlineMillis()))
                .map(Refused::new);
    }

    /**
     * Returns the standing after a submission.
     *
     * @param known the directory that was fetched after the submission
     * @param answers an empty one means that the charter is pending at that node
     */
    static CharterStanding of(
            AmendmentDraft draft, Directory known, Map<NodeId, Optional<AmendmentRefusal>> answers, long nowMillis) {
        Predicate<Optional<Reason>> isVouched = reason -> known.epoch().terms().committees().stream()
                .anyMatch(layer -> count(layer, answers, reason) > layer.faults());
        Committee orderers = known.epoch().ordering();
        List<AmendmentRefusal> refusals =
                answers.values().stream().flatMap(Optional::stream).toList();
        return byDirectory(draft, known, nowMillis)
                .or(() -> isVouched.test(Optional.empty()) ? Optional.of(new Pending()) : Optional.empty())
                // Fewer orderers may all have missed its enactment.
                .or(() -> finalRefusal(draft, known, nowMillis)
                        .filter(_ -> count(orderers, answers, Optional.of(Reason.STALE)) >= orderers.quorum())
                        .map(Refused::new))
                .or(() -> mostFrequent(refusals, Reason.TOO_FEW_SIGNATURES::equals)
                        .filter(lack -> isVouched.test(Optional.of(lack.reason())))
                        .map(NeedsSignatures::new))
                .orElseGet(() -> new Unknown(mostFrequent(refusals, reason -> reason != Reason.TOO_FEW_SIGNATURES)));
    }

    /** A directory that is behind the charter cannot show that it is stale. */
    private static Optional<AmendmentRefusal> finalRefusal(AmendmentDraft draft, Directory known, long nowMillis) {
        boolean isBehind = draft.charter().epoch() > known.epoch().number() + 1;
        return draft.refusalUnder(known.verifier(), nowMillis)
                .filter(refusal -> !isBehind || refusal.reason() != Reason.STALE);
    }

    private static long count(
            Committee layer, Map<NodeId, Optional<AmendmentRefusal>> answers, Optional<Reason> reason) {
        return layer.nodes().stream()
                .filter(answers::containsKey)
                .map(answers::get)
                .filter(answer -> answer.map(AmendmentRefusal::reason).equals(reason))
                .count();
    }

    private static Optional<AmendmentRefusal> mostFrequent(List<AmendmentRefusal> refusals, Predicate<Reason> wanted) {
        return refusals.stream()
                .filter(refusal -> wanted.test(refusal.reason()))
                .max(Comparator.comparingInt(refusal -> Collections.frequency(refusals, refusal)));
    }
}
