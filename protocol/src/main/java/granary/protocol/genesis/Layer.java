package granary.protocol.genesis;

import java.util.Locale;

public enum Layer {
    ORDERING,
    STORAGE,
    EXECUTION;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
