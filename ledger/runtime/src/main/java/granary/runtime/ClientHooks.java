package granary.runtime;

import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.runtime.link.ConnectionHook;
import java.util.function.Function;

/** Hooks with which a program can intercept a client's connections and network events. By default they do nothing. */
public interface ClientHooks {
    ClientHooks NONE = new ClientHooks() {};

    /** This method is called once for each client. */
    default ConnectionHook connections() {
        return ConnectionHook.NONE;
    }

    /**
     * Returns the machine that receives the network's events. It must call the factory exactly once. The application's
     * calls still go straight to the machine that the factory made.
     */
    default Machine wrap(Host host, Function<Host, Machine> factory) {
        return factory.apply(host);
    }
}
