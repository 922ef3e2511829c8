package granary.gateway.watch;

import granary.protocol.crypto.Signer;
import granary.protocol.membership.Directory;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a {@link NetworkMonitor} only while somebody is using the console. It is thread-safe. */
public final class OnDemandMonitor {
    /** An unused monitor stays open for longer than any lookup may take, so that no lookup loses its links. */
    private static final Duration LINGER = Duration.ofSeconds(45);

    private final ClientRuntime runtime;
    private final Supplier<Directory> newest;
    private final Signer clientKey;

    /** Evidence stays valid, so the proven faults are kept from one monitor to the next. In a new epoch, seats may have new keys. */
    private ProvenFaults provenFaults;

    private @Nullable NetworkMonitor monitor;
    private long lastUsedNanos;

    public OnDemandMonitor(ClientRuntime runtime, Supplier<Directory> newest, Signer clientKey) {
        this.runtime = runtime;
        this.newest = newest;
        this.clientKey = clientKey;
        provenFaults = new ProvenFaults(newest.get().verifier());
    }

    /** Returns the running monitor, or starts one. It stays open for a while after the last call. */
    public synchronized NetworkMonitor monitor() {
        lastUsedNanos = System.nanoTime();
        Verifier verifier = newest.get().verifier();
        if (!provenFaults.epoch().equals(verifier.epoch())) {
            provenFaults = new ProvenFaults(verifier);
            closeMonitor();
        }
        if (monitor == null) {
            monitor = new NetworkMonitor(runtime, verifier, newest, clientKey, provenFaults, this::closeIfUnused);
        }
        return monitor;
    }

    private synchronized void closeIfUnused() {
        if (System.nanoTime() - lastUsedNanos > LINGER.toNanos()) {
            closeMonitor();
        }
    }

    private void closeMonitor() {
        if (monitor != null) {
            monitor.close();
            monitor = null;
        }
    }
}
