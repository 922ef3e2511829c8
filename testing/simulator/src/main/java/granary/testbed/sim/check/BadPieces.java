package granary.testbed.sim.check;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Counts the bad pieces that each process, in its present life, has received from each liar. Each justifies one blame.
 * A forwarded piece and its header wait unchecked until the batch has enough pieces, so their blame has no deadline.
 */
final class BadPieces {
    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private record Charge(SimProcess accuser, Principal accused, Fault fault) {}

    private final Supplier<Verifier> verifier;
    private final long checkMillis;
    private final Map<Hash, BatchHeader> headers = new HashMap<>();
    private final Map<Long, List<StorageMessage.PieceRequest>> stripeRequests = new HashMap<>();

    /** A deadline, by the accuser's unpaused time, for each blame that is justified and has not been made. */
    private final Map<Charge, Queue<Long>> deadlinesMillis = new HashMap<>();

    BadPieces(Supplier<Verifier> verifier, long checkMillis) {
        this.verifier = verifier;
        this.checkMillis = checkMillis;
    }

    /** An answer names its batch by the id alone. */
    void learn(BatchHeader header) {
        headers.put(header.id(), header);
    }

    /** An answer with many pieces names only its request. */
    void learn(StorageMessage.StripeRequest request) {
        stripeRequests.putIfAbsent(request.request(), request.batches());
    }

    void received(SimProcess receiver, NodeId liar, Message message) {
        var badPiece = new Charge(receiver, liar, Fault.BAD_PIECE);
        if (message instanceof Forwarded(List<Store> stores)) {
            for (Store store : stores) {
                if (verifier.get().storage().header(store.signedHeader())
                        instanceof Rejected<SignedHeader>(Fault fault)) {
                    justify(new Charge(receiver, liar, fault), NO_DEADLINE);
                }
                if (isBad(store.signedHeader().header(), store.piece())) {
                    justify(badPiece, NO_DEADLINE);
                }
            }
        } else if (hasBadPiece(receiver, message)) {
            justify(badPiece, receiver.unpausedMillis() + checkMillis);
        }
    }

    void forget(SimProcess receiver) {
        deadlinesMillis.keySet().removeIf(charge -> charge.accuser().equals(receiver));
    }

    /** Uses up the justification that would lapse first. Returns whether there was one. */
    boolean spend(SimProcess accuser, Principal accused, Fault fault) {
        Queue<Long> deadlines = deadlinesMillis.get(new Charge(accuser, accused, fault));
        if (deadlines == null) {
            return false;
        }
        deadlines.removeIf(deadline -> deadline < accuser.unpausedMillis());
        return deadlines.poll() != null;
    }

    private void justify(Charge charge, long deadlineMillis) {
        deadlinesMillis.computeIfAbsent(charge, _ -> new PriorityQueue<>()).add(deadlineMillis);
    }

    private boolean hasBadPiece(SimProcess receiver, Message message) {
        return switch (message) {
            case Store(SignedHeader signed, Piece piece) ->
                isBad(signed.header(), piece) || isAnothers(receiver, signed.header(), piece);
            case Pieces(Hash batch, List<Piece> pieces, int _) -> {
                BatchHeader header = headers.get(batch);
                yield header != null && pieces.stream().anyMatch(piece -> isBad(header, piece));
            }
            case StorageMessage.StripePieces(long request, var pieces, int _) -> {
                List<StorageMessage.PieceRequest> asked = stripeRequests.getOrDefault(request, List.of());
                yield pieces.entrySet().stream().anyMatch(sent -> {
                    BatchHeader header = sent.getKey() < asked.size()
                            ? headers.get(asked.get(sent.getKey()).batch())
                            : null;
                    return header == null || isBad(header, sent.getValue());
                });
            }
            default -> false;
        };
    }

    private boolean isBad(BatchHeader header, Piece piece) {
        return !verifier.get().batches().piece(header, piece).holds();
    }

    private boolean isAnothers(SimProcess receiver, BatchHeader header, Piece piece) {
        return receiver instanceof SimNode holder
                && piece.index()
                        != verifier.get().batches().code().pieceOf(holder.id().index(), header.id());
    }
}
