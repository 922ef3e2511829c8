package granary.backoffice.files;

import java.util.Locale;

/** What has become of a message id or an end-to-end id. Only {@link #UNUSED} can change. */
public enum KeyState {
    UNUSED,
    /** A file has the message id, or has paid the end-to-end id. */
    USED,
    CANCELLED;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
