package granary.cli;

import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PortableEd25519;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.message.ChainMessage;
import granary.protocol.wire.Wire;
import granary.runtime.disk.CacheStore;
import granary.runtime.link.Transport;
import java.util.Set;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** Loads the libraries that a client needs side by side, while the command still reads its arguments and its folder. */
final class Preloading {
    private static final Set<String> CLIENTS =
            Set.of("transfer", "balance", "asset", "account", "hold", "statement", "receipt", "pay", "payment");

    private record Sample(String text, long number) {}

    private Preloading() {}

    static void startFor(String command) {
        if (CLIENTS.contains(command)) {
            // SLF4J replays what is logged while another thread starts it, and would warn the user that it has.
            System.setProperty("slf4j.internal.verbosity", "ERROR");
            start(Transport::preloadKeyGenerator);
            start(GenesisFile::preload);
            start(() -> JsonMapper.shared().readValue("{\"text\": \"\", \"number\": 0}", Sample.class));
            start(() -> Wire.decode(Wire.encode(new ChainMessage.TipRequest(0))));
            start(() -> {
                // Logging searches every jar, and a signed jar is locked while its signature is checked.
                var _ = LoggerFactory.getILoggerFactory();
                start(Transport::preload);
                start(PortableEd25519::preload);
                var _ = Ed25519.SCHEME.signer(new byte[32]).sign(new byte[1]);
            });
        }
        if (command.startsWith("pay")) {
            start(CacheStore::preload);
        }
    }

    /** The command meets any failure again, and reports it. */
    private static void start(Runnable loading) {
        Thread.ofPlatform().daemon().uncaughtExceptionHandler((_, _) -> {}).start(loading);
    }
}
