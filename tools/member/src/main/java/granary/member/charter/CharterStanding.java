package granary.member.charter;

import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Charter;
import granary.protocol.genesis.Epoch;
import granary.protocol.membership.Directory;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What has become of a submitted charter. Nodes may lie or run another release, and one that has made a charter pending is enough for it
 * to spread. So their word never makes it refused: only the submitter's own check does.
 */
public sealed interface CharterStanding {
    record Enacted() implements CharterStanding {}

    record Pending() implements CharterStanding {}

    record NeedsSignatures(AmendmentRefusal lack) implements CharterStanding {}

    /** It can never be enacted. */
    record Refused(AmendmentRefusal refusal) implements CharterStanding {}

    /** No node has said that it took the charter, though one may have. The refusal is what most answered, if any did. */
    record Unknown(Optional<AmendmentRefusal> unconfirmed) implements CharterStanding {}

    /** Returns the standing if the directory settles it. A deadline is not judged by this machine's clock alone. */
    static Optional<CharterStanding> byDirectory(AmendmentDraft draft, Directory known, long nowMillis) {
        Charter charter = draft.charter();
        Epoch epoch = known.epoch();
        if (epoch.knows(charter.epoch())
                && epoch.at(charter.epoch()).charterHash().equals(charter.hash())) {
            return Optional.of(new Enacted());
        }
        return draft.refusalIn(known, Math.min(nowMillis, charter.deadlineMillis()))
                .map(Refused::new);
    }

    /**
     * Returns the standing after a submission.
     *
     * @param known the directory that was fetched after the submission
     * @param answers an empty one means that the charter is pending at that node
     */
    static CharterStanding of(
            AmendmentDraft draft, Directory known, List<Optional<AmendmentRefusal>> answers, long nowMillis) {
        return byDirectory(draft, known, nowMillis).orElseGet(() -> {
            Optional<AmendmentRefusal> ofMost = mostFrequent(answers);
            Optional<AmendmentRefusal> lapse = draft.refusalIn(known, nowMillis);
            if (lapse.isPresent() && ofMost.isPresent() && !isLack(ofMost.get())) {
                return new Refused(lapse.get());
            }
            if (known.isPending(draft.charter())) {
                return new Pending();
            }
            List<Optional<AmendmentRefusal>> taken = answers.stream()
                    .filter(answer -> answer.stream().allMatch(CharterStanding::isLack))
                    .toList();
            return taken.isEmpty()
                    ? new Unknown(ofMost)
                    : mostFrequent(taken)
                            .<CharterStanding>map(NeedsSignatures::new)
                            .orElseGet(Pending::new);
        });
    }

    private static boolean isLack(AmendmentRefusal refusal) {
        return refusal.reason() == AmendmentRefusal.Reason.TOO_FEW_SIGNATURES;
    }

    /** Returns the most frequent reason, in its most frequent words. Honest nodes' words may differ. */
    private static Optional<AmendmentRefusal> mostFrequent(List<Optional<AmendmentRefusal>> answers) {
        var reasons = answers.stream()
                .map(answer -> answer.map(AmendmentRefusal::reason))
                .toList();
        return answers.stream()
                .max(Comparator.<Optional<AmendmentRefusal>>comparingInt(
                                answer -> Collections.frequency(reasons, answer.map(AmendmentRefusal::reason)))
                        .thenComparingInt(answer -> Collections.frequency(answers, answer)))
                .flatMap(answer -> answer);
    }
}
