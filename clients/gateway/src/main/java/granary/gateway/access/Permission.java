package granary.gateway.access;

import java.util.Locale;

/** The permission levels of an API token. Each includes those before it. */
public enum Permission {
    /** The caller may see only what says nothing of the ledger, such as the description of the routes. */
    NONE,
    READ,
    /** The caller may have transactions sent that others have signed. */
    SEND,
    /** The caller may have the second leg of its own payments signed, if they take one of the member's routes. */
    ROUTE,
    /** The caller may have the gateway sign with the member's keys. */
    SIGN;

    public boolean includes(Permission other) {
        return compareTo(other) >= 0;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
