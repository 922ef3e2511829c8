package granary.protocol.genesis;

import java.util.Locale;

/** The three kinds of node. Each has a committee of its own. */
public enum Layer {
    ORDERING,
    STORAGE,
    EXECUTION;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
