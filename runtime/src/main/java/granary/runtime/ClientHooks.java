package granary.runtime;

import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.runtime.link.ConnectionHook;
import java.util.function.Function;

/** The places where a program can come between a client's machine and the network. By default nothing does. */
public interface ClientHooks {
    ClientHooks NONE = new ClientHooks() {};

    /** Is asked once for each client. */
    default ConnectionHook connections() {
        return ConnectionHook.NONE;
    }

    /**
     * Returns the machine that hears of the network's events. It must call the factory exactly once. The application's
     * calls still go straight to the machine that the factory made.
     */
    default Machine wrap(Host host, Function<Host, Machine> factory) {
        return factory.apply(host);
    }
}
