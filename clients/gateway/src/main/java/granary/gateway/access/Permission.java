package granary.gateway.access;

import java.util.Collection;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** The rights of an API token. Each from {@link #ROUTE} on includes reading and sending, and none of the others. */
public enum Permission {
    /** The caller may see only what says nothing of the ledger, such as the description of the routes. */
    NONE,
    READ,
    /** The caller may have transactions sent that others have signed. */
    SEND,
    /** The caller may have the second leg of its own payments signed, if they take one of the member's routes. */
    ROUTE,
    /** The caller may have transfers and holds signed. */
    PAY,
    /** The caller may have accounts opened and closed. */
    OPEN,
    /** The caller may have accounts frozen and thawed. */
    FREEZE,
    /** The caller may have assets defined, issued and redeemed. */
    ISSUE,
    /** The caller may have accounts' keys replaced, and so can take the accounts over. */
    REKEY,
    /** Stands for every right. */
    SIGN;

    /** The rights of which each operation needs one. */
    public static final Set<Permission> FOR_OPERATIONS = Set.of(PAY, OPEN, FREEZE, ISSUE, REKEY);

    /** Lists the rights in their order. */
    public static String listed(Collection<Permission> rights, String separator) {
        return rights.stream().sorted().map(Permission::toString).collect(Collectors.joining(separator));
    }

    /** Whether the right has the gateway use the member's keys. */
    public boolean signs() {
        return compareTo(ROUTE) >= 0;
    }

    /** Returns the single rights that this one gives. */
    Set<Permission> parts() {
        return switch (this) {
            case NONE -> Set.of();
            case READ -> Set.of(READ);
            case SEND, ROUTE, PAY, OPEN, FREEZE, ISSUE, REKEY -> EnumSet.of(READ, SEND, this);
            case SIGN -> EnumSet.range(READ, REKEY);
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
