package granary.gateway.watch;

import granary.protocol.crypto.Signer;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Vigil} for as long as somebody is looking, and none otherwise. Safe to share between threads. */
public final class Lookout {
    /** Longer than any one lookup may take, so that none has its links closed under it. */
    private static final Duration LINGER = Duration.ofSeconds(45);

    private final ClientRuntime runtime;
    private final Verifier verifier;
    private final Signer clientKey;

    /** A proof stays a proof, so these outlast a vigil. */
    private final Convictions convictions;

    private @Nullable Vigil vigil;
    private long lastUsedNanos;

    public Lookout(ClientRuntime runtime, Verifier verifier, Signer clientKey) {
        this.runtime = runtime;
        this.verifier = verifier;
        this.clientKey = clientKey;
        convictions = new Convictions(verifier);
    }

    /** The vigil that is being kept, or a new one. It stays open for a while after the last call. */
    public synchronized Vigil vigil() {
        lastUsedNanos = System.nanoTime();
        if (vigil == null) {
            vigil = new Vigil(runtime, verifier, clientKey, convictions, this::closeIfUnused);
        }
        return vigil;
    }

    private synchronized void closeIfUnused() {
        if (vigil != null && System.nanoTime() - lastUsedNanos > LINGER.toNanos()) {
            vigil.close();
            vigil = null;
        }
    }
}
