package granary.protocol.genesis;

import granary.protocol.crypto.PublicKey;
import java.util.Locale;

/** What a node's key is to the present epoch. A key passes through these roles in order, and never goes back. */
public enum Role {
    /** A charter that is not yet enacted gives it a seat. It catches up, and nothing that it signs counts but <i>ready</i>. */
    NEWCOMER,
    SEATED,
    /** The last charter took its seat, or only recoveries have followed the one that did. It only serves what it has. */
    LEAVER,
    /** Nothing depends on it any more, so its data may be deleted, and its key must be erased. */
    RETIRED;

    /** A key that has never had its seat counts as a newcomer's, whether or not an amendment names it. */
    public static Role of(PublicKey key, NodeId seat, Epoch epoch) {
        for (long number = epoch.number(); number >= Epoch.FIRST_EPOCH; number--) {
            if (epoch.at(number).terms().seat(seat).key().equals(key)) {
                boolean isPredecessor = epoch.predecessors().seat(seat).key().equals(key);
                return number == epoch.number() ? SEATED : isPredecessor ? LEAVER : RETIRED;
            }
        }
        return NEWCOMER;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
