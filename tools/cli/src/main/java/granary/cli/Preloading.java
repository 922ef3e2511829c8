package granary.cli;

import granary.protocol.crypto.Ed25519;
import granary.protocol.message.ChainMessage;
import granary.protocol.wire.Wire;
import granary.runtime.disk.CacheStore;
import granary.runtime.link.Transport;
import java.util.Set;
import tools.jackson.databind.json.JsonMapper;

/** Loads the libraries that a client needs side by side, while the command still reads its arguments and its folder. */
final class Preloading {
    private static final Set<String> CLIENTS =
            Set.of("transfer", "balance", "asset", "account", "hold", "statement", "receipt", "pay", "payment");

    private record Sample(String text, long number) {}

    private Preloading() {}

    static void startFor(String command) {
        if (CLIENTS.contains(command)) {
            start(() -> Ed25519.SCHEME.signer(new byte[32]).publicKey());
            start(Transport::preload);
            start(() -> JsonMapper.shared().readValue("{\"text\": \"\", \"number\": 0}", Sample.class));
            start(() -> Wire.decode(Wire.encode(new ChainMessage.TipRequest(0))));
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
