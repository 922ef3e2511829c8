package granary.protocol.message;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Timing;
import granary.protocol.state.Seal;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The messages that disperse a batch's pieces and retrieve them. */
public sealed interface StorageMessage extends Message {
    /** The most batches in an offer or its answer. At the standard capacity a disperser has no more under way. */
    int MAX_OFFERED = 32;

    /** Returns the most batches that a disperser has under way. */
    static int maxUnderWay(Capacity capacity) {
        return capacity.scaled(MAX_OFFERED);
    }

    /** A disperser asks a storage node to keep this piece. There is no answer. */
    record Store(SignedHeader signedHeader, Piece piece) implements StorageMessage {}

    /**
     * A disperser offers a storage node the pieces of overdue batches. The node answers with those that it lacks and
     * would accept.
     */
    record PiecesOffered(List<BatchHeader> batches) implements StorageMessage {
        public PiecesOffered {
            batches = List.copyOf(batches);
            MalformedException.require(batches.size() <= MAX_OFFERED, "too many pieces are offered");
        }
    }

    /** The answer to an offer, if any of it is wanted. */
    record PiecesWanted(List<Hash> batches) implements StorageMessage {
        public PiecesWanted {
            batches = List.copyOf(batches);
            MalformedException.require(batches.size() <= MAX_OFFERED, "too many pieces are wanted");
        }
    }

    /** The answer to an offer from a lane that is suspended for a void batch. A member then relies on its disperser. */
    record LaneSuspended() implements StorageMessage {}

    /** The answer to a member's piece while more of its processes use its lane than fit there at their full pace. */
    record LaneShared(int processes) implements StorageMessage {
        public static final int PROCESSES_AT_FULL_PACE = 2;

        /** A member may have this many connections to a node. */
        public static final int MAX_PROCESSES = 64;

        /** How long a piece or a report counts. It is twice the time in which the most processes cut a batch each. */
        public static long memoryMillis(Timing timing) {
            return 2L * MAX_PROCESSES * timing.tickMillis();
        }
    }

    /** A storage node tells every orderer, once a tick, that these pieces are on disk. At half pace it does so in every second tick. */
    record Acknowledged(Acknowledgement acknowledgement, boolean atHalfPace) implements StorageMessage {
        public Acknowledged(Acknowledgement acknowledgement) {
            this(acknowledgement, false);
        }
    }

    /**
     * An orderer asks a storage node to acknowledge each of these batches apart from other lanes', because the
     * acknowledgements that it has name too much else. The node answers with an {@link Acknowledged} for each that it has
     * acknowledged and still holds. That also names the last batches of the same lane that it acknowledged before.
     */
    record SignAlone(List<BatchHeader> batches) implements StorageMessage {
        /** An orderer asks for at most this many batches a tick. Their signatures fill half of a certificate. */
        private static final int PER_TICK = 8;

        /** An answer names at most this many batches. Two processes cut fewer while every lane has a turn. */
        public static final int MAX_OF_LANE = 16;

        /** It may save up for this many. */
        public static final int BURST = MAX_OFFERED;

        public SignAlone {
            batches = List.copyOf(batches);
            MalformedException.require(batches.size() <= MAX_OFFERED, "too many signatures are asked for");
        }

        public static long perSecond(Timing timing) {
            return Math.ceilDiv(1000L * PER_TICK, timing.tickMillis());
        }
    }

    /**
     * A storage node sends an executor, once a tick, the pieces that it has just accepted. They
     * promise nothing.
     */
    record Forwarded(List<Store> pieces) implements StorageMessage {
        public static final int MAX_PIECES = 256;

        public Forwarded {
            pieces = List.copyOf(pieces);
            MalformedException.require(pieces.size() <= MAX_PIECES, "too many pieces are forwarded");
        }
    }

    /**
     * A disperser sends a storage node the pieces for which its link was down or full. The node keeps those of ordered batches, and
     * signs for none. Only version 3 and later have this message.
     */
    record MissedPieces(List<Store> pieces) implements StorageMessage {
        public MissedPieces {
            pieces = List.copyOf(pieces);
            MalformedException.require(pieces.size() <= Forwarded.MAX_PIECES, "too many missed pieces are sent");
        }
    }

    /**
     * A disperser sends the executors {@linkplain granary.protocol.crypto.SignatureScheme#takeHints hints} for the signatures that it
     * has just checked. Only version 3 and later have this message.
     */
    record SignatureHints(Bytes hints) implements StorageMessage {
        /** This is room for the signatures of several full batches. */
        public static final int MAX_BYTES = 256 << 10;

        public SignatureHints {
            MalformedException.require(hints.length() <= MAX_BYTES, "too many hints are sent");
        }
    }

    /** A request for the pieces of one batch or of many. */
    sealed interface PiecesQuery extends StorageMessage {
        List<PieceRequest> batches();
    }

    /**
     * Asks a storage node for its piece. Anybody but an orderer may send it. The expiry is the header's, and is needed
     * because nodes index pieces by time. A storage node also sends it to an executor that has reported the batch void.
     */
    record PieceRequest(Hash batch, long expiryMillis) implements PiecesQuery {
        @Override
        public List<PieceRequest> batches() {
            return List.of(this);
        }
    }

    /** The answer to a {@link PiecesQuery}. */
    sealed interface PiecesAnswer extends StorageMessage {}

    /**
     * Carries the node's own piece; or none, if it lacks it or is busy; or those that prove the batch wrongly coded. From
     * an executor it carries those that prove the batch void.
     *
     * @param busyMillis if above zero, the node has not looked for the piece, and may be asked again after so long
     */
    record Pieces(Hash batch, List<Piece> pieces, int busyMillis) implements PiecesAnswer {
        public Pieces(Hash batch, List<Piece> pieces) {
            this(batch, pieces, 0);
        }
    }

    /** Where a batch's piece lies in a volume's pack. It follows from the blocks alone, so it is the same for every seat. */
    record PackPlace(long volume, long offset, int length) {
        public PackPlace {
            MalformedException.require(
                    volume >= 0 && offset >= 0 && length >= 0 && length <= BatchHeader.MAX_LENGTH,
                    "no piece can lie there");
        }
    }

    /**
     * Asks a storage node for its own pieces of many batches. A storage node sends it to repair, and from version 3 an executor
     * sends it to catch up.
     *
     * @param unproven is only for a single batch. A node that cannot prove its piece then sends what its pack has there, with no path
     */
    record StripeRequest(
            long request,
            List<PieceRequest> batches,
            @Nullable PackPlace unproven) implements PiecesQuery {
        public static final int MAX_BATCHES = 256;

        public StripeRequest {
            batches = List.copyOf(batches);
            MalformedException.require(batches.size() <= MAX_BATCHES, "too many pieces are asked for");
            MalformedException.require(unproven == null || batches.size() == 1, "a place is for one batch");
        }

        public StripeRequest(long request, List<PieceRequest> batches) {
            this(request, batches, null);
        }
    }

    /**
     * Carries the pieces that the node has, by their batches' places in the request.
     *
     * @param busyMillis if above zero, the node has not looked for them, and may be asked again after so long
     */
    record StripePieces(long request, SortedMap<Integer, Piece> pieces, int busyMillis) implements PiecesAnswer {
        public StripePieces {
            pieces = Collections.unmodifiableSortedMap(new TreeMap<>(pieces));
            MalformedException.require(
                    pieces.isEmpty() || (pieces.firstKey() >= 0 && pieces.lastKey() < StripeRequest.MAX_BATCHES),
                    "a piece has no place in a request");
        }
    }

    /**
     * Asks a storage node for its shard of the stripe that has this height, and the stripe's manifest. Only a ledger that prunes has
     * this message and the next two.
     *
     * @param blocksOnly asks only for the start of the shard, which is the node's piece of the blocks
     * @param evenWithoutManifest says that the reader has a manifest from another node
     */
    record ShardRequest(long request, long height, boolean blocksOnly, boolean evenWithoutManifest)
            implements StorageMessage {
        public ShardRequest {
            MalformedException.require(height >= 1, "no stripe has such a height");
        }
    }

    /**
     * Carries a part of the answer. All but the last have the greatest length.
     *
     * @param totalBytes is zero if the node has no answer
     * @param busyMillis if above zero, the node has not looked for the shard, and may be asked again after so long
     */
    record ShardPart(long request, int offset, int totalBytes, Bytes data, int busyMillis) implements PiecesAnswer {
        public static final int MAX_BYTES = 64 << 10;

        public ShardPart {
            MalformedException.require(
                    offset >= 0
                            && offset % MAX_BYTES == 0
                            && data.length() == Math.min(MAX_BYTES, (long) totalBytes - offset),
                    "no answer has such a part");
        }

        public static ShardPart none(long request, int busyMillis) {
            return new ShardPart(request, 0, 0, Bytes.EMPTY, busyMillis);
        }
    }

    /**
     * A holder's notice to the other holders and the orderers, which it repeats every few seconds.
     *
     * @param volumes it is verified, and has read back its pack and manifests of every volume below this one. This one's first block is
     *     older than the charter's time to keep
     * @param floor it has known a quorum of holders to say so of this volume
     */
    record ReadBack(long volumes, long floor) implements StorageMessage {
        public ReadBack {
            MalformedException.require(volumes >= 0 && floor >= 0, "no volume has such a number");
        }
    }

    /**
     * A node that is repairing many pieces sends this to the other storage nodes each second, so that all repairing
     * nodes can share one rate.
     */
    record Repairing() implements StorageMessage {}

    /**
     * An executor asks a storage node to forward all its pieces, or none while blocks are prompt, until it says otherwise. Only version 3 and later
     * have this message.
     */
    record WantForwarding(boolean wanted) implements StorageMessage {}

    /**
     * An orderer that will not lead soon asks a storage node to keep its acknowledgements back, or calls that off. It is then
     * sent those that are still of use. Only version 3 and later have this message.
     *
     * @param ordered the first words of the ids of the latest final batches, of which the holder may not have heard yet
     */
    record DeferAcknowledgements(boolean deferred, List<Long> ordered) implements StorageMessage {
        /** A request for acknowledgements names at most this many batches that need none. */
        public static final int MAX_ORDERED = 160;

        public DeferAcknowledgements {
            ordered = List.copyOf(ordered);
            MalformedException.require(ordered.size() <= MAX_ORDERED, "a deferral names too many batches");
        }

        public DeferAcknowledgements(boolean deferred) {
            this(deferred, List.of());
        }
    }

    /** A storage node that has expired pieces to delete asks an executor for its latest seal. */
    record SealRequest() implements StorageMessage {}

    record Sealed(Seal seal) implements StorageMessage {}
}
