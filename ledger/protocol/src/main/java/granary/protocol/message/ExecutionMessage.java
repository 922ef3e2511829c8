package granary.protocol.message;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signed;
import granary.protocol.state.Attestation;
import granary.protocol.state.Result;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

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

    /** What a {@link ChunkRequest} is answered with. */
    sealed interface ChunkAnswer extends ExecutionMessage {
        long request();
    }

    /** One of the parts of an answer, in the layout that {@link ChunkQuery} gives. No parts means "I do not hold that". */
    record Chunk(long request, int part, int parts, Bytes bytes) implements ChunkAnswer {
        public static final int MAX_PART_BYTES = 64 << 10;
        /** The first of several parts fits in TCP's first window, so that the wait for it shows a queue and nothing else. */
        public static final int FIRST_PART_BYTES = 4 << 10;

        /** No charter allows an answer with more parts. */
        public static final int MAX_PARTS = maxPartsAt(Capacity.MAX_PER_SECOND);

        public Chunk {
            MalformedException.require(
                    parts <= MAX_PARTS && part >= 0 && (part < parts || (part == 0 && parts == 0)), "no such part");
            MalformedException.require(bytes.length() <= MAX_PART_BYTES, "a part has at most 64 KiB");
        }

        /** Returns the most parts of an answer about that epoch or an earlier one. */
        public static int maxParts(Epoch epoch) {
            return epoch.history().stream()
                    .mapToInt(each -> maxPartsAt(each.capacity().perSecond()))
                    .max()
                    .orElseThrow();
        }

        /** An answer may have 8 MiB, or else a full block's results and 1 MiB of those of its neighbours. */
        private static int maxPartsAt(int perSecond) {
            int ofResults = Capacity.scaled(Block.STANDARD_WEIGHT, perSecond) * Result.BYTES + (1 << 20);
            return 1 + Math.ceilDiv(Math.max(8 << 20, ofResults), MAX_PART_BYTES);
        }

        /** An empty answer is a refusal. */
        public static List<Chunk> split(long request, byte[] answer) {
            int unused = answer.length > MAX_PART_BYTES ? MAX_PART_BYTES - FIRST_PART_BYTES : 0;
            int parts = Math.ceilDiv(answer.length + unused, MAX_PART_BYTES);
            if (parts == 0) {
                return List.of(refusal(request));
            }
            return IntStream.range(0, parts)
                    .mapToObj(part -> {
                        int from = Math.max(0, part * MAX_PART_BYTES - unused);
                        int to = Math.min(answer.length, (part + 1) * MAX_PART_BYTES - unused);
                        return new Chunk(request, part, parts, Bytes.wrap(Arrays.copyOfRange(answer, from, to)));
                    })
                    .toList();
        }

        public static Chunk refusal(long request) {
            return new Chunk(request, 0, 0, Bytes.EMPTY);
        }
    }

    /** The answer to a {@link ChunkRequest} that the sender has no time for. It may be made again after so long. */
    record ChunkBusy(long request, int waitMillis) implements ChunkAnswer {}

    /** Withdraws a {@link ChunkRequest}. Whatever has not been sent of its answer never will be. */
    record ChunkCancel(long request) implements ExecutionMessage {}

    /**
     * A verified archiver tells the executors that may prune what it has filed and read back.
     *
     * @param volumes how many volumes, from the first on. All of them are older than the charter's time to keep
     * @param indexed whether it also has the entries of all history
     */
    record Archived(long volumes, boolean indexed) implements ExecutionMessage {
        public static final Archived NOTHING = new Archived(0, false);

        public Archived {
            MalformedException.require(volumes >= 0, "an archiver holds fewer than no volumes");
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
