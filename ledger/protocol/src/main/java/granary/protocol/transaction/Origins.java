package granary.protocol.transaction;

import granary.protocol.genesis.Epoch;
import java.util.OptionalInt;

/**
 * Encodes a transaction's origin, the account or member whose ids it uses, as one number. A member can be an origin
 * because it may have no account yet.
 */
public final class Origins {
    /** Accounts' numbers stay below this, so that JSON and JavaScript carry them exactly. */
    public static final long ACCOUNT_LIMIT = 1L << 53;

    private static final long FIRST_MEMBER = 1L << 62;

    private Origins() {}

    public static long ofMember(int member) {
        return FIRST_MEMBER + member;
    }

    /** The member that this origin is, if it is one. */
    public static OptionalInt member(long origin, Epoch epoch) {
        return origin >= FIRST_MEMBER && origin < ofMember(epoch.members().size())
                ? OptionalInt.of((int) (origin - FIRST_MEMBER))
                : OptionalInt.empty();
    }
}
