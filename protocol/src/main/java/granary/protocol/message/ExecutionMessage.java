package granary.protocol.message;

import granary.protocol.genesis.Signed;
import granary.protocol.state.Attestation;

/** What executors tell each other, and the other layers. */
public sealed interface ExecutionMessage extends Message {
    /** To the other executors, for every height. */
    record Attested(Signed<Attestation> attestation) implements ExecutionMessage {}

    /** To storage and ordering, a few times a second: the height that the sender has attested, for back-pressure. */
    record Progress(long height) implements ExecutionMessage {}
}
