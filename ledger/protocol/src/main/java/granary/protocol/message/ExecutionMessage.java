package granary.protocol.message;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Signed;
import granary.protocol.state.Attestation;

/** The messages that executors send to each other and to the other layers. */
public sealed interface ExecutionMessage extends Message {
    /**
     * Tells the other executors that the sender has synced this block in its block log, and so stands by it and its
     * ancestors. It needs no signature, since nobody passes it on.
     */
    record Echoed(BlockHeader block) implements ExecutionMessage {}

    /** Carries an executor's attestation to the other executors, at every height. */
    record Attested(Signed<Attestation> attestation) implements ExecutionMessage {}

    /**
     * Asks for an attestation, when the sender still lacks a seal for this height. The answer is {@link Attested}, or
     * nothing.
     */
    record AttestationRequest(long height) implements ExecutionMessage {}

    /** A state sync request, from an executor that is downloading a snapshot or backfilling older results. */
    record ChunkRequest(long request, ChunkQuery wanted) implements ExecutionMessage {}

    /** One of the parts of an answer, in the layout that {@link ChunkQuery} gives. No parts means "I do not hold that". */
    record Chunk(long request, int part, int parts, Bytes bytes) implements ExecutionMessage {
        public static final int MAX_PARTS = 8;
        public static final int MAX_PART_BYTES = 1 << 20;

        public Chunk {
            MalformedException.require(
                    parts <= MAX_PARTS && part >= 0 && (part < parts || (part == 0 && parts == 0)), "no such part");
            MalformedException.require(bytes.length() <= MAX_PART_BYTES, "a part has at most 1 MiB");
        }

        public static Chunk refusal(long request) {
            return new Chunk(request, 0, 0, Bytes.EMPTY);
        }
    }

    /** Tells the orderers the height that the sender has applied, for backpressure. */
    record Progress(long height) implements ExecutionMessage {}

    /**
     * Tells the storage nodes, which cannot see it from one piece, that this batch is void. That proves nothing, so a
     * storage node asks the sender for the pieces, and checks the batch itself.
     */
    record Voided(SignedHeader batch) implements ExecutionMessage {}
}
