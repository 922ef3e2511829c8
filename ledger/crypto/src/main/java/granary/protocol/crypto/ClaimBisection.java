package granary.protocol.crypto;

import java.util.List;
import java.util.function.Predicate;

/**
 * Checks claims jointly, at no more than about twice the cost when one of them is false. A failed joint check is halved
 * down to one claim, and only that claim is checked alone. So the joint check never rejects anything by itself.
 */
final class ClaimBisection {
    private ClaimBisection() {}

    static <T> boolean allHold(List<T> claims, Predicate<List<T>> holdTogether, Predicate<List<T>> holdOneByOne) {
        return holdTogether.test(claims) || allHoldAfterFailing(claims, holdTogether, holdOneByOne);
    }

    /** For a caller that has made the first joint check itself. */
    static <T> boolean allHoldAfterFailing(
            List<T> claims, Predicate<List<T>> holdTogether, Predicate<List<T>> holdOneByOne) {
        List<T> suspects = claims;
        while (suspects.size() > 1) {
            List<T> firstHalf = suspects.subList(0, suspects.size() / 2);
            suspects = holdTogether.test(firstHalf) ? suspects.subList(firstHalf.size(), suspects.size()) : firstHalf;
        }
        // If the suspect holds after all, the joint check is at fault, and says nothing about the other claims.
        return holdOneByOne.test(suspects) && holdOneByOne.test(claims);
    }
}
