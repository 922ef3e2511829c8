package granary.backoffice.iso20022;

import java.util.List;
import java.util.Optional;

/**
 * The statuses of a payment file and of its payments, from which a {@code pain.002} is written.
 *
 * @param rejection the rejection of the file as a whole, which then has no statuses
 * @param statuses one for each of the file's payments, in its order
 * @param height is at or above all that the report tells of, and must become its reader's floor
 */
public record StatusReport(
        PaymentInitiation file, Optional<Rejection> rejection, List<PaymentStatus> statuses, long height) {
    public static StatusReport rejecting(PaymentInitiation file, Rejection rejection, long height) {
        return new StatusReport(file, Optional.of(rejection), List.of(), height);
    }

    public static StatusReport of(PaymentInitiation file, List<PaymentStatus> statuses, long height) {
        return new StatusReport(file, Optional.empty(), statuses, height);
    }

    /** Returns the standard's status code for the whole file. */
    public String code() {
        return rejection.isPresent() ? "RJCT" : codeOf(statuses);
    }

    public long count(Class<? extends PaymentStatus> kind) {
        return statuses.stream().filter(kind::isInstance).count();
    }

    public boolean isFinal() {
        return count(PaymentStatus.Pending.class) + count(PaymentStatus.Unacceptable.class) == 0;
    }

    /** A group is pending while any of its payments is, so that no reader stops asking too soon. */
    public static String codeOf(List<PaymentStatus> group) {
        List<String> codes = group.stream().map(PaymentStatus::code).distinct().toList();
        return codes.size() == 1 ? codes.getFirst() : codes.contains("PDNG") ? "PDNG" : "PART";
    }
}
