package granary.backoffice.iso20022;

import granary.client.answer.Answer;
import java.util.List;
import java.util.Optional;

/**
 * The statuses of a payment file and of its payments, from which a {@code pain.002} is written.
 *
 * @param rejection the rejection of the file as a whole, which then has no statuses
 * @param statuses one for each of the file's payments, in its order
 * @param floor is at or above the height of every other file's payment that a rejection tells of
 */
public record StatusReport(
        PaymentInitiation file, Optional<Rejection> rejection, List<PaymentStatus> statuses, long floor) {
    public static StatusReport rejecting(PaymentInitiation file, Rejection rejection) {
        return new StatusReport(file, Optional.of(rejection), List.of(), 0);
    }

    public static StatusReport of(PaymentInitiation file, List<PaymentStatus> statuses) {
        return new StatusReport(file, Optional.empty(), statuses, 0);
    }

    public StatusReport restingOn(long height) {
        return new StatusReport(file, rejection, statuses, height);
    }

    /** Returns the standard's status code for the whole file. */
    public String code() {
        return rejection.isPresent() ? "RJCT" : codeOf(statuses);
    }

    public long count(Class<? extends PaymentStatus> kind) {
        return statuses.stream().filter(kind::isInstance).count();
    }

    public List<Answer> answers() {
        return statuses.stream()
                .flatMap(status -> status.ledgerAnswer().stream())
                .toList();
    }

    /** Returns the highest height in the report, which must become its reader's floor. */
    public long height() {
        return answers().stream()
                .mapToLong(answer -> answer instanceof Answer.Saved saved ? saved.height() : 0)
                .reduce(floor, Math::max);
    }

    public boolean isFinal() {
        return count(PaymentStatus.Pending.class) == 0;
    }

    /** A group is pending while any of its payments is, so that no reader stops asking too soon. */
    static String codeOf(List<PaymentStatus> group) {
        List<String> codes = group.stream().map(PaymentStatus::code).distinct().toList();
        return codes.size() == 1 ? codes.getFirst() : codes.contains("PDNG") ? "PDNG" : "PART";
    }
}
