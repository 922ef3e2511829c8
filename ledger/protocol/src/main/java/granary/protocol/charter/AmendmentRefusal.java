package granary.protocol.charter;

import java.util.Locale;
import java.util.Optional;

/**
 * Why an amendment cannot be enacted.
 *
 * @param explanation says in plain words what is wrong with this one
 */
public record AmendmentRefusal(Reason reason, String explanation) {
    /** The reasons, in the order in which they are checked. */
    public enum Reason {
        OTHER_NETWORK,
        STALE,
        FORGED,
        BAD_MEMBERS,
        BAD_KEY,
        UNSAFE_LAYER,
        BAD_VERSION,
        BAD_PARAMETERS,
        /** The charter asks for a change that this release cannot make. */
        UNSUPPORTED,
        /** Nothing else is wrong with the amendment, so members may go on signing it. */
        TOO_FEW_SIGNATURES;

        public Optional<AmendmentRefusal> because(String explanation) {
            return Optional.of(new AmendmentRefusal(this, explanation));
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    @Override
    public String toString() {
        return reason + ": " + explanation;
    }
}
