package granary.runtime.link;

import granary.protocol.crypto.PublicKey;
import granary.protocol.membership.Address;
import org.jspecify.annotations.Nullable;

/**
 * An address to dial, and how hard to try.
 *
 * @param key null if any node may answer
 */
record DialTarget(@Nullable PublicKey key, Address address, Persistence persistence) {
    enum Persistence {
        EAGER,
        /** The node is not needed, and has probably gone for good. */
        PATIENT,
        /** One attempt, whose failure is no news. */
        ONCE,
        /** One attempt, which only shows the node there that it can be reached. */
        CALL_BACK
    }

    /** How a connection came about on which that key has answered. */
    Link.Origin originWith(PublicKey answerer) {
        if (!answerer.equals(key)) {
            return Link.Origin.CHANCE;
        }
        return persistence == Persistence.ONCE ? Link.Origin.INTRODUCTION : Link.Origin.DIALED;
    }
}
