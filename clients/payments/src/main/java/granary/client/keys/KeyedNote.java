package granary.client.keys;

import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;

/** A note that is to be written under a key, unless something else uses the key first. */
public record KeyedNote(PaymentKey key, Fingerprint fingerprint, Note note) {
    /** The fingerprint of a note that is about no request's content. */
    public static final Fingerprint NO_CONTENT = new Fingerprint(0, 0);

    public static KeyedNote cancelling(PaymentKey key) {
        return new KeyedNote(key, NO_CONTENT, new Note.Cancelled());
    }
}
