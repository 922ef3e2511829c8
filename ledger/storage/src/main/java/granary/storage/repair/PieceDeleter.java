package granary.storage.repair;

import granary.protocol.chain.ChainSegment;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.protocol.verify.ExecutionVerifier;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import granary.storage.store.BatchKey;
import granary.storage.store.StorageTable;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rule by which an unordered piece is deleted: it is listed as expired, and a <em>sealed</em> block on the chain that
 * this node has followed has passed its expiry. Ordering may finalize two branches, but executors seal only one. So a node
 * that has followed the losing branch deletes nothing that the other names.
 */
final class PieceDeleter {
    /** A node asks an executor for a seal at most this often. */
    private static final long ASK_MILLIS = 500;
    /** A seal counts if it is of one of the last so many blocks that the node has followed. */
    private static final int REMEMBERED_BLOCKS = 4096;
    /** Expired pieces are deleted this many at a time. */
    private static final int PIECES_PER_WRITE = 256;

    private record Followed(Hash digest, long timeMillis) {}

    private final Host host;
    private final Disk disk;
    private final Consumer<Attestation> verified;

    /** The last blocks followed, by height. A block is here only once all that it changed is written. */
    private final NavigableMap<Long, Followed> followed = new TreeMap<>();

    /** The executors that have an open request from us. Each may answer once, which bounds what we check. */
    private final BitSet asked = new BitSet();

    /** The lowest sealed block that this node knows of and has yet to follow. */
    private @Nullable Attestation ahead;

    private Verifier verifier;
    private BranchCheck branch;
    private long followedMillis;
    private int lastAsked;
    private long nextAskMillis = Long.MIN_VALUE;
    private long sealedMillis;
    private long sealedHeight;
    private boolean deleting;

    PieceDeleter(NodeIdentity identity, Host host, Disk disk, Consumer<Attestation> verified) {
        this.verified = verified;
        this.host = host;
        this.disk = disk;
        verifier = identity.verifier();
        branch = new BranchCheck(verifier.epoch());

        lastAsked = identity.self().index();
    }

    /** Only a seal of the present epoch counts, since retired keys could seal a branch that lost. */
    void enter(Verifier next) {
        verifier = next;
        branch = new BranchCheck(next.epoch());
    }

    /** Call this once the changes that the segment caused are written. */
    void onFollowed(ChainSegment segment) {
        segment.blocks()
                .forEach(block -> followed.put(
                        block.height(),
                        new Followed(block.digest(), block.header().timeMillis())));
        followedMillis = segment.last().timeMillis();
        Attestation reached = ahead;
        if (reached != null) {
            ahead = null;
            onSealed(reached);
        }
        followed.headMap(segment.last().height() - REMEMBERED_BLOCKS, true).clear();
    }

    /** The height through which the chain that this node has followed is known to be sealed. */
    long sealedHeight() {
        return sealedHeight;
    }

    Optional<String> doubtAboutBranch(boolean hasLostPieces) {
        return branch.doubt(sealedHeight, hasLostPieces);
    }

    /** Call this once a return to a lower block is written. */
    void onRewind() {
        followed.clear();
        followedMillis = 0;
        sealedMillis = 0;
        sealedHeight = 0;
    }

    void onSeal(NodeId executor, Seal seal) {
        if (!asked.get(executor.index())) {
            return;
        }
        asked.clear(executor.index());
        ExecutionVerifier present = verifier.execution();
        BranchCheck ofEpoch = branch;
        host.workers().run(() -> present.presentSeal(seal), verdict -> {
            switch (verdict) {
                case Verified<Seal> sealed -> {
                    ofEpoch.onSeal(executor, sealed.value().height());
                    onSealed(sealed.value().attestation());
                    verified.accept(sealed.value().attestation());
                }
                case Rejected<Seal>(Fault fault) -> host.monitor().blame(executor, fault);
            }
        });
    }

    /** The time is taken from the block, since in the first epoch only the executors vouch for a seal's. */
    private void onSealed(Attestation sealed) {
        Followed own = followed.get(sealed.height());
        if (own != null && sealed.block().equals(own.digest())) {
            sealedMillis = Math.max(sealedMillis, own.timeMillis());
            sealedHeight = Math.max(sealedHeight, sealed.height());
            deleteMore();
        } else if (own != null
                || (followed.higherKey(sealed.height()) == null && sealed.timeMillis() <= followedMillis)) {
            // Time rises along a chain, so a block that is higher and no later is of another branch too.
            host.monitor().count("alarm.fork", 1);
            branch.onRival(sealed.height());
        } else if (followed.higherKey(sealed.height()) == null && (ahead == null || sealed.height() < ahead.height())) {
            ahead = sealed;
        }
    }

    /** Asks for a seal if a piece has expired, or if the caller needs one. */
    void askForSeal(boolean isNeeded) {
        long nowMillis = host.clock().steadyMillis();
        if (nowMillis >= nextAskMillis
                && (isNeeded || !expiredBefore(Long.MAX_VALUE, 1).isEmpty())) {
            nextAskMillis = nowMillis + ASK_MILLIS;
            lastAsked = (lastAsked + 1) % verifier.epoch().execution().size();
            asked.set(lastAsked);
            host.network().send(NodeId.execution(lastAsked), new StorageMessage.SealRequest());
            askTheUnheard();
        }
    }

    /** Asks at once all the executors whose word on the branch is still wanted. */
    private void askTheUnheard() {
        for (NodeId executor : verifier.epoch().execution().nodes()) {
            if (executor.index() != lastAsked && branch.awaits(executor)) {
                asked.set(executor.index());
                host.network().send(executor, new StorageMessage.SealRequest());
            }
        }
    }

    private void deleteMore() {
        List<BatchKey> expired = deleting ? List.of() : expiredBefore(sealedMillis, PIECES_PER_WRITE);
        if (!expired.isEmpty()) {
            var writes = new Writes();
            expired.forEach(key -> writes.delete(StorageTable.PIECES.key(key)).delete(StorageTable.EXPIRED.key(key)));
            deleting = true;
            disk.write(writes, () -> {
                deleting = false;
                deleteMore();
            });
        }
    }

    private List<BatchKey> expiredBefore(long millis, int limit) {
        return disk.scan(StorageTable.EXPIRED.first(), StorageTable.EXPIRED.key(out -> out.i64(millis)), limit).stream()
                .map(entry -> StorageTable.decodeKey(entry.key(), BatchKey::read))
                .toList();
    }
}
