package granary.client.answer;

import granary.protocol.register.RecordProof;
import granary.protocol.state.Seal;
import java.util.Optional;

/** A record of the register as it stood under a verified seal, or that there was none, with a proof that others can check. */
public record RecordReading<T>(Optional<T> value, RecordProof proof) {
    public Seal seal() {
        return proof.seal();
    }

    public long height() {
        return seal().height();
    }
}
