package granary.protocol.genesis;

import java.util.Locale;

/** What a node's key is to the present epoch. A key passes through these roles in order, and never goes back. */
public enum Role {
    /** A charter that is not yet enacted gives it a seat. It catches up, and nothing that it signs counts but <i>ready</i>. */
    NEWCOMER,
    SEATED,
    /** It had a seat in the epoch before. It only serves what it has. */
    LEAVER,
    /** Nothing depends on it any more, so its data may be deleted, and its key must be erased. */
    RETIRED;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
