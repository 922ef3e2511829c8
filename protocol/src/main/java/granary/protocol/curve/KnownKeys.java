package granary.protocol.curve;

import granary.protocol.codec.Bytes;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keys that will sign again and again. Each is decoded at its first use. Naming one runs no vector code. */
public final class KnownKeys {
    /** Ten full networks. Only a process that meets one genesis after another gets there. */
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
