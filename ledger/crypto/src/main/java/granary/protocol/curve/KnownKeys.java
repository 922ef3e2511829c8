package granary.protocol.curve;

import granary.protocol.codec.Bytes;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A cache of decoded public keys that sign often, such as the committees' keys. Each is decoded at its first use.
 * Adding a key runs no vector code.
 */
public final class KnownKeys {
    /**
     * This is room for the keys of about ten full-size networks. Only a process that meets one genesis after another
     * reaches it.
     */
    private static final int MAX_KEYS = 1024;

    private final Set<Bytes> named = ConcurrentHashMap.newKeySet();
    private final Map<Bytes, KnownPoint> decoded = new ConcurrentHashMap<>();

    public void add(Bytes key) {
        if (named.size() < MAX_KEYS) {
            named.add(key);
        }
    }

    public boolean has(Bytes key) {
        return named.contains(key);
    }

    @Nullable
    KnownPoint find(byte[] encoding) {
        var key = Bytes.wrap(encoding);
        return has(key) ? decoded.computeIfAbsent(key, _ -> KnownPoint.of(encoding)) : null;
    }
}
