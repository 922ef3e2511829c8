package granary.testbed.byzantine.execution;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Principal;
import granary.protocol.message.ExecutionMessage.Voided;
import granary.protocol.message.StorageMessage.Forwarded;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.byzantine.support.AdversaryContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Calls a batch of every lane void. It names a true batch if it has been forwarded one, and offers that batch's true
 * pieces as the proof. Otherwise it makes up a header, for which it has no proof.
 */
final class FalseAccusations {
    private record Seen(SignedHeader signed, SortedMap<Integer, Piece> pieces) {}

    private final AdversaryContext context;
    private Map<Principal, Seen> seen = new LinkedHashMap<>();
    private Map<Principal, Seen> accused = Map.of();

    FalseAccusations(AdversaryContext context) {
        this.context = context;
    }

    void overhear(Forwarded forwarded) {
        for (Store store : forwarded.pieces()) {
            Seen first = seen.computeIfAbsent(
                    store.signedHeader().header().disperser(), _ -> new Seen(store.signedHeader(), new TreeMap<>()));
            if (first.signed().equals(store.signedHeader())) {
                first.pieces().put(store.piece().index(), store.piece());
            }
        }
    }

    boolean hasWholeBatch() {
        int needed = context.code().piecesNeeded();
        return seen.values().stream().anyMatch(batch -> batch.pieces().size() >= needed);
    }

    List<Voided> againstTrueBatches() {
        accused = new LinkedHashMap<>(seen);
        return accused.values().stream().map(Seen::signed).map(Voided::new).toList();
    }

    List<Voided> againstEveryLane() {
        accused = seen;
        seen = new LinkedHashMap<>();
        return context.genesis().lanes().stream()
                .map(lane -> new Voided(
                        Optional.ofNullable(accused.get(lane)).map(Seen::signed).orElseGet(() -> madeUp(lane))))
                .toList();
    }

    Optional<Pieces> proofOf(Hash batch) {
        return accused.values().stream()
                .filter(named -> named.signed().header().id().equals(batch))
                .findFirst()
                .map(named -> new Pieces(
                        batch,
                        named.pieces().values().stream()
                                .limit(context.code().piecesNeeded())
                                .toList()));
    }

    private SignedHeader madeUp(Principal lane) {
        var header = new BatchHeader(lane, 1, 1, Hash.ZERO, context.wallMillis(), context.wallMillis());
        return new SignedHeader(header, context.sign(SignedHeader.cut(header.id())));
    }
}
