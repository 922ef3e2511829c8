package granary.gateway.keys;

import granary.client.keys.Claimant;
import granary.client.keys.KeyLedger;
import granary.client.keys.PaymentKeys;
import granary.client.keys.PaymentSecret;
import granary.protocol.keys.KeyLog;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** All of the member's key logs, which the gateway follows for as long as it runs. */
public final class KeyLogs implements AutoCloseable {
    private final PaymentSecret secret;
    private final Map<KeyLog, PaymentKeys> logs = new EnumMap<>(KeyLog.class);

    public KeyLogs(Path cacheFolder, KeyLedger ledger, Claimant member) {
        secret = member.secret();
        try {
            for (KeyLog log : KeyLog.ALL) {
                logs.put(log, PaymentKeys.open(cacheFolder, ledger, member.in(log)));
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    public PaymentSecret secret() {
        return secret;
    }

    public PaymentKeys of(KeyLog log) {
        return Objects.requireNonNull(logs.get(log));
    }

    @Override
    public void close() {
        logs.values().forEach(PaymentKeys::close);
    }
}
