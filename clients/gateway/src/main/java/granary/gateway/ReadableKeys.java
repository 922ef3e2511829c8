package granary.gateway;

import granary.client.sign.Wallet;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.runtime.SetupException;
import granary.runtime.monitor.ThrottledLog;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** A gateway's wallet. A key whose file cannot be read counts as missing, since only the operator can mend that. */
record ReadableKeys(Wallet all) implements Wallet {
    private static final ThrottledLog LOG = new ThrottledLog(LoggerFactory.getLogger(ReadableKeys.class));

    @Override
    public Optional<Signer> signer(long account, PublicKey key) {
        try {
            return all.signer(account, key);
        } catch (SetupException e) {
            LOG.warn("keys", () -> String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    @Override
    public Optional<Signer> memberKey(int member) {
        return all.memberKey(member);
    }
}
