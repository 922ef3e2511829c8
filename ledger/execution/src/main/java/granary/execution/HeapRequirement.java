package granary.execution;

import granary.execution.ledger.LedgerSize;
import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.keys.KeyWindow;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.Terms;
import granary.protocol.genesis.Timing;
import granary.protocol.keys.Claim;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.transaction.Keyring;
import java.util.stream.Stream;

/**
 * Computes the heap that an executor needs in the worst case that members can cause. Blocks are final, so an executor
 * that ran out of memory on one would die again at each restart. The charters bound every part, and journal/id-window.md
 * and journal/one-register.md have the measurements.
 *
 * @param ids the most that the id window can hold
 * @param accounts the most that the members may have
 * @param holds the most that the register can hold, active and ended
 * @param openingBytes the file of founding accounts, which stays in memory since a replay starts from it
 * @param keyBytes the most that the window of payment keys takes
 * @param unwrittenUses the most uses of payment keys that can be waiting for the disk
 * @param workingBytes the sum of the bounds on queues and caches
 */
public record HeapRequirement(
        long ids,
        long accounts,
        long holds,
        long openingBytes,
        long keyBytes,
        long unwrittenUses,
        long workingBytes,
        int members,
        int executors) {
    /**
     * The heap that is reserved for each id in the window. The worst case is an id with a high origin, in a table that
     * has just doubled.
     */
    static final long BYTES_PER_ID = 78;

    /**
     * The heap that is reserved for each account. The worst case is an account with eight keys and the longest asset
     * code, with its tree nodes and its items in both indexes.
     */
    static final long BYTES_PER_ACCOUNT = 524;

    /**
     * The heap that is reserved for each hold. This includes the hold's place in a queue, and a key index whose runs
     * are as sparse as they can be.
     */
    static final long BYTES_PER_HOLD = 640;

    /**
     * This is the size of a founding account with one key. Genesis counts the accounts, but only their file shows how
     * many keys they have.
     */
    private static final long LEAST_BYTES_PER_OPENING = 52;

    /** The size of a founding account with the most keys. The file of those accounts stays in memory. */
    private static final long MOST_BYTES_PER_OPENING =
            LEAST_BYTES_PER_OPENING + (Keyring.MAX_KEYS - 1L) * PublicKey.BYTES;

    /**
     * The heap that is reserved for each use of payment keys that may be waiting for the disk. For its weight, the
     * largest use of payment keys has one key and the longest detail.
     */
    private static final long BYTES_PER_USE = KeyUse.MIN_BYTES + Claim.MAX_DETAIL_BYTES;

    /** This covers a lane's prefetched batches, a member's assets, and its share of the watches and reads. */
    private static final long BYTES_PER_MEMBER = 8L << 20;

    /** The part of {@link #BYTES_PER_MEMBER} that covers a full catalogue, its assets and the daily counters. */
    private static final long ASSET_BYTES_PER_MEMBER = 1L << 20;

    /**
     * The heap that is reserved for everything with a fixed bound. The sum of the fixed bounds, in MiB: what recent
     * blocks changed and the next checkpoints' patches 320, the undo log 192, results that are recent or not yet
     * indexed 160, borrowed watches 96, forwarded pieces 80, blocks on their way in 96, the index's queue and state
     * sync 112, the register's buffers 32, and the recent uses of keys and the tables for signatures 32.
     */
    private static final long WORKING_BYTES = 1120L << 20;

    /**
     * The heap that is reserved for the block log. In MiB: three frames of blocks that decode to seven times their size 84, smaller
     * answers 28, segments that are being synced 32 or read 21, and the newest and the queued blocks 77.
     */
    private static final long BLOCK_LOG_BYTES = 256L << 20;

    /** A replay needs this much in place of the fixed bounds, for its blocks, its register's buffers and the accounts that the index buffers. */
    private static final long REPLAY_BYTES = 160L << 20;

    /** Room for a replay raises the required heap no further than this, which a machine of 32 GiB can give. */
    private static final long REPLAY_CEILING_BYTES = 23L << 30;

    /** What a record takes beside its leaf: its nodes in the tree, and its items in both indexes when those are sparsest. */
    private static final long BYTES_BESIDE_LEAF = 160;

    /**
     * The part of the fixed bounds that grows with a capacity above the standard one. In MiB: recent results 48, watches 276, forwarded pieces 80,
     * batches on their way in 64, the index's queue 60, and the recent uses of keys 8.
     */
    private static final long SCALED_BYTES = 536L << 20;

    /** This covers the undo records that are being saved for a pinned height, and their copies in the write. */
    private static final long PINNED_RUN_BYTES = 96L << 20;

    public static HeapRequirement of(Epoch epoch, ExecutionTuning tuning) {
        return under(epoch, Stream.empty(), tuning);
    }

    /** Returns what an executor will need if a charter with these terms follows that epoch. */
    public static HeapRequirement after(Epoch epoch, Terms next, OpeningAccounts opening, ExecutionTuning tuning) {
        return under(epoch, Stream.of(next), tuning).withOpening(of(epoch, opening).openingBytes);
    }

    private static HeapRequirement under(Epoch epoch, Stream<Terms> coming, ExecutionTuning tuning) {
        var most = new GreatestTerms(Stream.concat(epoch.history().stream().map(Epoch::terms), coming)
                .toList());
        Timing timing = epoch.timing();
        long unindexed = tuning.checkpoints().mostUnindexedResults(most.scaled(Block.STANDARD_WEIGHT));
        return new HeapRequirement(
                most.weightWithin(IdWindow.spanMillis(timing)) + unindexed,
                most.accounts(),
                2 * most.holds(),
                epoch.accounts().count() * LEAST_BYTES_PER_OPENING,
                KeyWindow.mostBytes(timing, most.weightWithin(timing.idWindowMillis())),
                unindexed,
                WORKING_BYTES - SCALED_BYTES + ((long) most.scaled((int) (SCALED_BYTES >> 20)) << 20),
                most.clients(),
                most.executors());
    }

    /** Assumes the tuning that a member's node runs with, and one key for each founding account. */
    public static HeapRequirement of(Epoch epoch) {
        return of(epoch, ExecutionTuning.STANDARD);
    }

    /** Uses the actual founding accounts. It never exceeds {@link #atMost}, since assets count with their members. */
    public static HeapRequirement of(Epoch epoch, OpeningAccounts opening) {
        return of(epoch).withOpening(Math.min(opening.packed().length(), atMost(epoch).openingBytes));
    }

    /** Assumes the most keys for each founding account, for a caller that has not read their file. */
    public static HeapRequirement atMost(Epoch epoch) {
        return of(epoch).withOpening(epoch.accounts().count() * MOST_BYTES_PER_OPENING);
    }

    /** Does as {@link #atMost(Epoch)}, with room for a charter with these terms too. */
    public static HeapRequirement atMost(Epoch epoch, Terms next) {
        return under(epoch, Stream.of(next), ExecutionTuning.STANDARD).withOpening(atMost(epoch).openingBytes);
    }

    /** Adds room for that many more members with the standard limits. An observer takes less than a member. */
    public HeapRequirement withRoomFor(int moreMembers) {
        // A member's reservation is taken from the others', but even the smallest has a bucket of the least depth.
        long moreIds = moreMembers * BlockBudget.depthOf(1);
        return new HeapRequirement(
                ids + moreIds,
                accounts + (long) moreMembers * RecordLimits.STANDARD.accounts(),
                holds + 2L * moreMembers * RecordLimits.STANDARD.holds(),
                openingBytes,
                keyBytes + Math.ceilDiv(keyBytes, ids - unwrittenUses) * moreIds,
                unwrittenUses,
                workingBytes,
                members + moreMembers,
                executors);
    }

    /** Returns the heap for the live ledger. A fifth is the collector's, for new objects and for room to move old ones. */
    public long oneLedgerMebibytes() {
        long liveBytes = ids * BYTES_PER_ID
                + accounts * BYTES_PER_ACCOUNT
                + holds * BYTES_PER_HOLD
                + openingBytes
                + keyBytes
                + members * BYTES_PER_MEMBER
                + workingBytes
                + BLOCK_LOG_BYTES;
        return Math.ceilDiv(liveBytes * 5 / 4, 1 << 20);
    }

    /**
     * Returns the heap without which an executor does not start. The live ledger's worst case always fits in it. So does a replay's, unless the
     * network is very large: there a replay runs only while it {@linkplain #hasRoomToReplay has room}.
     */
    public long mebibytes() {
        return Math.max(oneLedgerMebibytes(), Math.min(bothLedgersMebibytes(), REPLAY_CEILING_BYTES >> 20));
    }

    /** Whether that heap holds two ledgers of these sizes, beside the worst case of everything else. */
    public boolean hasRoomToReplay(long heapBytes, LedgerSize live, LedgerSize replayed) {
        var rest = new HeapRequirement(0, 0, holds, openingBytes, 0, unwrittenUses, workingBytes, members, executors);
        long actualMib =
                rest.bothLedgersMebibytes() + Math.ceilDiv((bytesOf(live) + bytesOf(replayed)) * 5 / 4, 1 << 20);
        return heapBytes >> 20 >= Math.min(actualMib, bothLedgersMebibytes());
    }

    /** The table of keys has its full size from early on, which is under a twelfth of the most that their window takes. */
    private long bytesOf(LedgerSize size) {
        return size.ids() * BYTES_PER_ID
                + size.keys() * KeyWindow.BYTES_PER_KEY
                + keyBytes / 12
                + size.records() * BYTES_BESIDE_LEAF
                + size.leafBytes();
    }

    /**
     * Returns the heap for the worst case of two ledgers. An executor may have to replay history on a second ledger, for what no peer serves. That takes
     * everything again but the fixed bounds, the block log, the file of founding accounts, and what is held to serve members.
     */
    public long bothLedgersMebibytes() {
        long neededOnceBytes =
                workingBytes + BLOCK_LOG_BYTES + openingBytes + members * (BYTES_PER_MEMBER - ASSET_BYTES_PER_MEMBER);
        return 2 * oneLedgerMebibytes()
                - ((neededOnceBytes - REPLAY_BYTES) >> 20) * 5 / 4
                + pinsMebibytes()
                + Math.ceilDiv(unwrittenUses * BYTES_PER_USE * 5 / 4, 1 << 20);
    }

    /** Each other executor may pin a height, which takes a byte for each record, and one run is saved at a time. */
    private long pinsMebibytes() {
        return Math.ceilDiv(((executors - 1) * (accounts + holds) + PINNED_RUN_BYTES) * 5 / 4, 1 << 20);
    }

    /** A heap gets at most three quarters of its machine's memory. */
    public long machineMebibytes() {
        return Math.ceilDiv(mebibytes() * 4, 3);
    }

    public boolean isMetBy(long heapBytes) {
        return heapBytes >> 20 >= mebibytes();
    }

    public String inWords() {
        return "a heap of %,d MiB, for up to %,d ids, %,d accounts and %,d holds"
                .formatted(mebibytes(), ids, accounts, holds);
    }

    private HeapRequirement withOpening(long bytes) {
        return new HeapRequirement(
                ids, accounts, holds, bytes, keyBytes, unwrittenUses, workingBytes, members, executors);
    }
}
