package granary.testbed.model;

import granary.protocol.crypto.PublicKey;
import granary.protocol.register.Account;
import granary.protocol.transaction.Keyring;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Who has signed a transaction, judged by the keys as they were before it. */
final class ModelSigners {
    private final ModelParameters charter;
    private final ModelState before;
    private final List<PublicKey> signers;
    private final Map<Long, Keyring> opened = new HashMap<>();

    ModelSigners(ModelParameters charter, ModelState before, List<PublicKey> signers) {
        this.charter = charter;
        this.before = before;
        this.signers = signers;
    }

    /** An account that is opened in the transaction is judged by its first keys. */
    void opened(long account, Keyring keys) {
        opened.put(account, keys);
    }

    boolean ofAccount(long number) {
        return before.account(number, Long.MAX_VALUE)
                .map(Account::keys)
                .or(() -> Optional.ofNullable(opened.get(number)))
                .filter(ring -> ring.keys().stream().filter(signers::contains).count() >= ring.threshold())
                .isPresent();
    }

    boolean ofMember(int member) {
        return signers.contains(charter.memberKeys().get(member));
    }
}
