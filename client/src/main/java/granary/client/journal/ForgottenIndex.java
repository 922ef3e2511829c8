package granary.client.journal;

import granary.protocol.state.Entry;
import java.util.List;

/** Says how a payer will look for a transaction that its journal has forgotten. */
public interface ForgottenIndex {
    /**
     * Returns the fingerprints under which to store an entry whose id may be one of the journal's. An id that turns out
     * not to be has none, and is not stored.
     */
    List<Long> fingerprintsOf(Entry entry);

    /** Whether an id with this fingerprint may be one of the journal's. A refusal shows no more than that. */
    default boolean mayHaveMade(long fingerprint) {
        return true;
    }
}
