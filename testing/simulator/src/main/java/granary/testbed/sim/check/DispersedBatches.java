package granary.testbed.sim.check;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.BatchVerifier;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every batch that was ever dispersed, as far as its pieces left the disperser. */
final class DispersedBatches implements Observer {
    private final SimWorld world;
    private final BatchVerifier verifier;
    private final Map<Hash, Dispersal> dispersals = new HashMap<>();
    private final Map<Hash, Verdict<List<Transaction>>> verdicts = new HashMap<>();

    private record Dispersal(BatchHeader header, SortedMap<Integer, Verified<Piece>> pieces) {}

    DispersedBatches(SimWorld world) {
        this.world = world;
        verifier = world.keys().verifier().batches();
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        if (message instanceof StorageMessage.Store(SignedHeader signed, Piece piece)) {
            var dispersal = dispersals.computeIfAbsent(
                    signed.header().id(), _ -> new Dispersal(signed.header(), new TreeMap<>()));
            if (!dispersal.pieces().containsKey(piece.index())
                    && verifier.piece(signed.header(), piece) instanceof Verified<Piece> verified) {
                dispersal.pieces().put(piece.index(), verified);
            }
        }
    }

    BatchHeader header(Hash batch) {
        return dispersal(batch).header();
    }

    /** The piece that this storage node should keep. Null if it was never sent and the batch is wrongly coded. */
    @Nullable
    Piece pieceFor(NodeId node, Hash batch) {
        Dispersal dispersal = dispersal(batch);
        int index = verifier.code().pieceOf(node.index(), batch);
        Verified<Piece> sent = dispersal.pieces().get(index);
        if (sent != null) {
            return sent.value();
        }
        return verifier.code()
                .rebuild(
                        dispersal.header(),
                        enoughPieces(dispersal).stream().map(Verified::value).toList())
                .map(coded -> coded.pieces().get(index))
                .orElse(null);
    }

    /** Each is encoded with its path, since the data alone may be so short that other records hold it too. */
    List<byte[]> sentPieces(Hash batch) {
        return dispersal(batch).pieces().values().stream()
                .map(piece -> piece.value().encode())
                .toList();
    }

    boolean isWronglyCoded(Hash batch) {
        return open(batch) instanceof Rejected<List<Transaction>>(Fault fault) && fault == Fault.BAD_CODING;
    }

    /** A void batch counts as empty. */
    List<Transaction> transactionsOf(Hash batch) {
        return open(batch) instanceof Verified<List<Transaction>> valid ? valid.value() : List.of();
    }

    private Verdict<List<Transaction>> open(Hash batch) {
        Dispersal dispersal = dispersal(batch);
        return verdicts.computeIfAbsent(
                batch, _ -> world.verifier().batches().batch(dispersal.header(), enoughPieces(dispersal)));
    }

    private List<Verified<Piece>> enoughPieces(Dispersal dispersal) {
        int needed = verifier.code().piecesNeeded();
        Violation.unless(
                dispersal.pieces().size() >= needed, () -> "too few pieces were ever sent of " + dispersal.header());
        return dispersal.pieces().values().stream().limit(needed).toList();
    }

    private Dispersal dispersal(Hash batch) {
        Dispersal dispersal = dispersals.get(batch);
        if (dispersal == null) {
            throw new Violation("batch " + batch + " was signed for or ordered, but never dispersed");
        }
        return dispersal;
    }
}
