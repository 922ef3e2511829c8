package granary.testbed.byzantine.plan;

import java.util.Locale;

/** The ways of telling a lie. Each {@link Lie} lists those that apply to it, and {@code docs/liars.md} describes them. */
public enum LieVariant {
    // A holder's.
    SILENT,
    LATE_REFUSAL,
    LATE_PIECES,
    SOME_ORDERERS,
    BAD_PIECES,
    BAD_SIGNATURES,
    SINGLY,
    PADDED,

    // A disperser's or a member's.
    BARE_QUORUM,
    ONE_SHORT,
    DAWDLE,
    DROP,
    PART,
    PARITY_PIECE,
    PLAIN_PIECE,
    PADDING,
    SIGNATURE,
    MALFORMED,
    FALSE_WORK,
    THIN,
    FULL,
    SCATTER,
    BLOAT,
    SUBMIT,
    PHANTOMS,
    PIECES,
    POSTDATED,

    // A leader's.
    LATE,
    TIMEOUT,
    AHEAD,
    HIDE,
    EMPTY,
    JUNK,
    NO_SIGNATURES,
    FORGED,
    REPEATED,
    EXPIRED,
    OVERDRAWN,

    // An executor's.
    NO_RESULTS;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
