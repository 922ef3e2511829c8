package granary.protocol.transaction;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import java.util.List;
import java.util.Locale;

/**
 * Whether an account may pay and be paid, as its member has set it. An account begins {@code OPEN}, and may go between
 * {@code OPEN} and {@code FROZEN} any number of times. From either it may become {@code CLOSED}, which is final.
 */
public enum AccountStatus {
    OPEN(0),
    /** The account neither pays nor is paid. The holds that are on it already can still be posted and released. */
    FROZEN(1),
    /** The account is empty and permanently closed. */
    CLOSED(2);

    private static final List<AccountStatus> BY_CODE = List.of(values());

    private final int code;

    AccountStatus(int code) {
        this.code = code;
    }

    public static AccountStatus read(LayoutReader in) {
        return ofCode(in.u8());
    }

    public static AccountStatus ofCode(int code) {
        MalformedException.require(code >= 0 && code < BY_CODE.size(), "unknown status of an account");
        return BY_CODE.get(code);
    }

    public int code() {
        return code;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
