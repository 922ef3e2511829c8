package granary.client.answer;

import granary.protocol.register.Account;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Seal;
import java.util.Optional;

/** An account as it stood under a verified seal, or that there was none, with a proof that others can check. */
public record AccountReading(Optional<Account> account, RecordProof proof) {
    public AccountReading(RecordProof proof) {
        this(proof.account(), proof);
    }

    public Seal seal() {
        return proof.seal();
    }

    public long height() {
        return seal().height();
    }
}
