package granary.client.trade;

import java.util.Locale;

/** Thrown when a request cannot be turned into a transaction. Nothing was sent. The message is for people. */
public final class TradeException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public enum Reason {
        MALFORMED,
        BAD_AMOUNT,
        /** The amount has more decimal places than the asset. */
        WRONG_SCALE,
        WRONG_ASSET,
        UNKNOWN_ACCOUNT,
        UNKNOWN_ASSET,
        UNKNOWN_HOLD,
        UNKNOWN_PAYMENT,
        MISSING_SIGNER,
        /** A key was offered that the transaction has no use for. */
        NOT_A_SIGNER,
        /** The draft is broken, forged or for another network. */
        BAD_DRAFT,
        TOO_LARGE,
        /** The payee holds another bank's money, and no route can carry the payment there now. */
        NO_ROUTE,
        /** It needs a version of the protocol that the ledger's members have not activated yet. */
        INACTIVE_VERSION,
        /** No executor proved a record in time. This is the only reason for which trying again may help. */
        UNANSWERED;

        TradeException because(String problem) {
            return new TradeException(this, problem);
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    private final Reason reason;
    private final boolean local;

    public TradeException(Reason reason, String problem) {
        this(reason, problem, false);
    }

    private TradeException(Reason reason, String problem, boolean local) {
        // There is no stack trace, because one input file can raise a hundred thousand of these.
        super(problem, null, false, false);
        this.reason = reason;
        this.local = local;
    }

    /** Says that this folder lacks something, which another folder of the same member may have. */
    public static TradeException lacking(Reason reason, String problem) {
        return new TradeException(reason, problem, true);
    }

    /** Whether the problem is this folder's alone, so that nothing may be refused for good because of it. */
    public boolean isLocal() {
        return local;
    }

    public Reason reason() {
        return reason;
    }

    TradeException in(String place) {
        return reason.because(place + ": " + getMessage());
    }
}
