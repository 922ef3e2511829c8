package granary.storage.repair;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Peer;
import granary.protocol.limit.TokenBucket;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.BatchVerifier;
import granary.protocol.verify.Fault;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Copies a newcomer's pieces from the node whose seat it takes, which costs a twentieth as much as rebuilding them. Each
 * piece is checked against its batch's root. Whatever that node does not give promptly is left to be rebuilt.
 */
final class PieceCopier {
    /** The rate of copying. It is just below what a storage node serves to one repairing node, which would refuse more. */
    private static final long BYTES_PER_SECOND = 7_000_000;

    /** What a piece is charged beyond its data. */
    private static final int REQUEST_BYTES = 1024;

    /** A piece that has not come after this long is rebuilt. */
    private static final long TIMEOUT_MILLIS = 1000;

    /** After a silence or a false piece, nothing is copied for this long. */
    private static final long REST_MILLIS = 20_000;

    private record Copy(BatchHeader header, Clock.Timer timeout, Consumer<Optional<Piece>> done) {}

    private final Host host;
    private final TokenBucket rate;
    private final Map<Hash, Copy> copies = new LinkedHashMap<>();
    private NodeIdentity identity;
    private long restUntilMillis = Long.MIN_VALUE;

    PieceCopier(NodeIdentity identity, Host host) {
        this.identity = identity;
        this.host = host;
        rate = new TokenBucket(
                BYTES_PER_SECOND, BYTES_PER_SECOND / 10, host.clock().steadyMillis());
    }

    void enter(NodeIdentity next) {
        identity = next;
    }

    /** Whether the predecessor can be asked now, and may have the batch. */
    boolean canCopy(BatchHeader header) {
        return (!identity.isSeated() || header.epochNumber() < identity.epoch().number())
                && host.clock().steadyMillis() >= restUntilMillis
                && host.network().isConnected(predecessor());
    }

    long waitMillis() {
        return rate.waitMillis(host.clock().steadyMillis());
    }

    /** Calls back once, in a later event. The caller bounds how many copies it has open. */
    void copy(BatchHeader header, Consumer<Optional<Piece>> done) {
        Hash batch = header.id();
        rate.spend(
                REQUEST_BYTES + identity.verifier().batches().code().pieceLength(header),
                host.clock().steadyMillis());
        Clock.Timer timeout = host.clock().after(TIMEOUT_MILLIS, () -> {
            copies.remove(batch);
            rest();
            done.accept(Optional.empty());
        });
        copies.put(batch, new Copy(header, timeout, done));
        ask(header);
    }

    /** Repeats the requests that were lost with the link, or at the end of the epoch. */
    void connected(Peer peer) {
        if (peer.equals(predecessor())) {
            copies.values().forEach(copy -> ask(copy.header));
        }
    }

    /** Returns false if no copy was waiting for this answer. */
    boolean receive(Peer sender, StorageMessage.Pieces answer) {
        Copy copy = sender.equals(predecessor()) ? copies.remove(answer.batch()) : null;
        if (copy == null) {
            return false;
        }
        copy.timeout.cancel();
        BatchVerifier verifier = identity.verifier().batches();
        int index = verifier.code().pieceOf(identity.self().index(), answer.batch());
        Optional<Piece> offered =
                answer.pieces().stream().filter(piece -> piece.index() == index).findFirst();
        Optional<Piece> sound =
                offered.filter(piece -> verifier.piece(copy.header, piece).holds());
        if (offered.isPresent() && sound.isEmpty()) {
            host.monitor().blame(sender, Fault.BAD_PIECE);
            rest();
        }
        copy.done.accept(sound);
        return true;
    }

    void cancelAll() {
        copies.values().forEach(copy -> copy.timeout.cancel());
        copies.clear();
    }

    private Peer predecessor() {
        return identity.isSeated() ? Guest.leaver(identity.self()) : identity.self();
    }

    private void ask(BatchHeader header) {
        host.network().send(predecessor(), new StorageMessage.PieceRequest(header.id(), header.expiryMillis()));
    }

    private void rest() {
        restUntilMillis = host.clock().steadyMillis() + REST_MILLIS;
    }
}
