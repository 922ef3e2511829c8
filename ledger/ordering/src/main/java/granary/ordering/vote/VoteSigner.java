package granary.ordering.vote;

import granary.ordering.chain.CertificateStore;
import granary.ordering.chain.OrderingTable;
import granary.ordering.chain.ViewTable;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.mark.VoteMarker;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.verify.CharteredEpoch;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Signs an orderer's votes and prevents it from equivocating, also across crashes. Nothing else in the layer signs. A
 * vote is on disk and covered by the vote mark before it leaves, never conflicts with one that is, and is never cast in
 * a view whose votes may be gone: at or below the fence, or the watermark.
 *
 * <p>The block that a vote is for and the certificate that opened its view were written earlier, so the vote's sync
 * covers them too.
 */
public final class VoteSigner {
    /** This is more than the near views can have. Older votes are looked up on disk. */
    private static final int VOTES_IN_MEMORY = 256;

    private final Disk disk;
    private final VoteMarker marker;
    private final RandomGenerator random;
    private final CertificateStore certificates;
    private final ViewTable<Signed<Vote>> votes;
    private final Set<Vote> syncing = new HashSet<>();
    private NodeIdentity identity;
    private long fence;
    private long watermark;
    private boolean open;
    private boolean lost;
    private boolean wasLost;
    private boolean vouchedFor;

    /** A disk that the mark vouches for has this only if the node has entered no epoch since it drew it. */
    private @Nullable Hash nonce;

    public VoteSigner(NodeIdentity identity, Disk disk, CertificateStore certificates, RandomGenerator random) {
        this.identity = identity;
        this.disk = disk;
        this.certificates = certificates;
        marker = new VoteMarker(disk, random.nextLong());
        this.random = random;
        vouchedFor = marker.vouchesForDisk();
        byte[] storedNonce = disk.get(OrderingTable.NONCE.key());
        if (storedNonce != null && vouchedFor) {
            nonce = UnreadableDataException.decodeStored(storedNonce, Hash::read);
        } else if (storedNonce != null) {
            disk.write(new Writes().delete(OrderingTable.NONCE.key()), () -> {});
        }
        lost = !DiskHeader.isOn(disk, identity.epoch(), identity.self()) || OrderingTable.LOSS.number(disk) != 0;
        fence = OrderingTable.FENCE.number(disk);
        watermark = OrderingTable.WATERMARK.number(disk);
        votes = new ViewTable<>(
                disk,
                new ViewTable.Filing<>(
                        OrderingTable.VOTES,
                        Vote::readSigned,
                        vote -> vote.statement().view(),
                        Signed::statement),
                VOTES_IN_MEMORY);
    }

    /** Returns the record of a loss, which keeps a node from signing, across restarts, until it has a new fence. */
    public static Writes loss(Epoch epoch, NodeId node) {
        return OrderingTable.LOSS.putNumber(DiskHeader.of(epoch, node), 1);
    }

    /**
     * Whether a node that enters the epoch needs a new fence. Peers that had not heard of a handover may have given it the one that it has,
     * after it had voted in a later epoch and lost those votes. Such a fence lies above the view of the opening block's parent,
     * as {@code testing/spec/epoch-fence.pml} shows.
     */
    private boolean isFenceInDoubt(Epoch entered) {
        return fence
                > CharteredEpoch.openingOf(entered.at(Epoch.numberOfView(watermark) + 1))
                        .parentView();
    }

    /**
     * Closes the signer until the rollback check has passed in the identity's epoch, and ends all signing in earlier ones. This call
     * must precede any other write, or a crash could leave an emptied disk that looks whole.
     */
    public void enter(NodeIdentity entered) {
        identity = entered;
        open = false;
        Epoch epoch = entered.epoch();
        if (epoch.number() > Epoch.FIRST_EPOCH && watermark < epoch.openingView()) {
            lost |= isFenceInDoubt(epoch);
            Writes writes = raiseWatermark(epoch.openingView(), lost ? loss(epoch, entered.self()) : new Writes());
            if (nonce == null) {
                disk.sync(writes, () -> {});
            } else {
                spendNonce(nonce, writes);
            }
        }
    }

    /**
     * Gives the nonce for a recovery of this epoch, once it is synced. No block that lists it can be older, so whatever this node has
     * lost, it has not voted in that block's epoch.
     */
    public void giveNonce(Consumer<Hash> durable) {
        Hash given = Objects.requireNonNullElseGet(
                nonce, () -> new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()));
        nonce = given;
        lost |= !vouchedFor;
        vouchedFor = true;
        Writes writes = lost ? loss(identity.epoch(), identity.self()) : new Writes();
        marker.sync(writes.put(OrderingTable.NONCE.key(), given.encode()), () -> durable.accept(given));
    }

    private void spendNonce(Hash spent, Writes writes) {
        nonce = null;
        if (identity.verifier().handovers().stream()
                .anyMatch(handover -> handover.block().nonces().contains(spent))) {
            endLoss();
            writes.delete(OrderingTable.LOSS.key());
        }
        marker.sync(writes.delete(OrderingTable.NONCE.key()), () -> {});
    }

    /** An empty disk counts as a loss too, because creating a node writes its disk header. */
    boolean findsLossOnDisk() {
        return lost;
    }

    /** Whether this incarnation has found its disk lost or old, even if it has recovered. */
    public boolean hasMetLoss() {
        return wasLost || lost || !vouchedFor;
    }

    private void endLoss() {
        wasLost = hasMetLoss();
        lost = false;
    }

    boolean markVouchesForDisk() {
        return vouchedFor;
    }

    void recordLoss() {
        open = false;
        lost = true;
        disk.sync(loss(identity.epoch(), identity.self()), () -> {});
    }

    /**
     * Replaces any record of a loss with a fence through this view, or the old fence if that is higher. The sync, and
     * the mark, also cover votes that the last incarnation wrote and did not sync, which are about to be sent.
     */
    void raiseFence(long view, Runnable durable) {
        fence = Math.max(fence, view);
        endLoss();
        vouchedFor = true;
        marker.sync(OrderingTable.FENCE.putNumber(new Writes(), fence).delete(OrderingTable.LOSS.key()), durable);
    }

    public void open() {
        open = true;
    }

    public boolean isOpen() {
        return open;
    }

    public long fence() {
        return fence;
    }

    /** A node never signs in a view that its certificates have not opened. A peer's fence depends on that. */
    public boolean maySignIn(long view) {
        return open && identity.isSeated() && view > floor() && view <= certificates.currentView();
    }

    /** Whether the vote is new, and safe to sign. */
    public boolean allows(Vote vote) {
        return maySignIn(vote.view())
                && votes.in(vote.view()).stream()
                        .map(Signed::statement)
                        .noneMatch(cast -> cast.equals(vote) || cast.conflictsWith(vote));
    }

    /** Signs and syncs the vote if {@link #allows} says so, and otherwise does nothing. */
    public void cast(Vote vote, Consumer<Signed<Vote>> durable) {
        if (allows(vote)) {
            Signed<Vote> signed = identity.signed(vote);
            var writes = new Writes();
            Runnable written = votes.put(signed, writes, _ -> {});
            syncing.add(vote);
            marker.sync(writes, () -> {
                written.run();
                syncing.remove(vote);
                durable.accept(signed);
            });
        }
    }

    public boolean hasCast(Choice choice, long view) {
        return votes.in(view).stream().anyMatch(vote -> vote.statement().choice() == choice);
    }

    /**
     * Returns the durable votes from this near view on, to be sent again. Resending never signs. A vote at or below the fence
     * stays, since it may never have left, and the node may have voted otherwise on another copy of its disk.
     */
    List<Signed<Vote>> storedFrom(long view) {
        return votes.recentFrom(Math.max(view, fence + 1))
                .filter(vote -> open && !syncing.contains(vote.statement()))
                .toList();
    }

    /** Whether this node's signature on the vote would prove that its disk has been rolled back. */
    boolean wouldHaveKept(Vote vote) {
        return vote.view() > floor()
                && votes.in(vote.view()).stream()
                        .noneMatch(cast -> cast.statement().equals(vote));
    }

    /**
     * Deletes the votes through this view, unless the signer is closed. The rollback check must compare what peers show
     * with the votes as they were found.
     */
    public void pruneThrough(long view) {
        if (open && view > watermark) {
            disk.write(raiseWatermark(view, new Writes()), () -> {});
        }
    }

    private Writes raiseWatermark(long view, Writes writes) {
        watermark = view;
        OrderingTable.WATERMARK.putNumber(writes, watermark);
        votes.deleteRecent(vote -> vote.statement().view() <= view, writes);
        var _ = votes.deleteOlderThrough(view, writes);
        return writes;
    }

    private long floor() {
        return Math.max(fence, watermark);
    }
}
