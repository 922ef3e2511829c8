package granary.protocol.certificate;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Principal;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a batch: its disperser, size, Merkle root and lifetime. The batch's id is the hash of the whole
 * header, because two dispersers may cut the same bytes and so have the same root.
 *
 * @param disperser the member or storage node in whose lane the batch travels, and which is charged for it
 * @param length the bytes before coding
 * @param work what its transactions cost to check and run. A batch whose header declares another figure is void
 * @param root the root of the Merkle tree over all the coded pieces
 * @param epoch the only one in which it may be ordered, or {@link #NO_EPOCH} in the header of release 0.2, which ledgers of that release still hold
 */
public record BatchHeader(
        Principal disperser, int length, int work, Hash root, long cutMillis, long expiryMillis, long epoch)
        implements Encodable {
    /** The bytes that weigh as much as one operation. */
    public static final int BYTES_PER_UNIT = 512;

    /** A batch has a cost of its own, however little is in it. */
    public static final int MIN_WEIGHT = 16;

    public static final int MAX_WEIGHT = 1024;
    public static final int MAX_LENGTH = MAX_WEIGHT * BYTES_PER_UNIT;

    public static final long NO_EPOCH = -1;

    /** What a header with an epoch has before the fields of one without. */
    public static final int EPOCH_BYTES = 1 + Long.BYTES;

    /** No disperser's layout begins with this byte, so release 0.2 could not parse such a header, or order one. */
    private static final int EPOCH_TAG = 128;

    public BatchHeader {
        MalformedException.require(epoch >= NO_EPOCH, "a batch is of an unknown epoch");
        MalformedException.require(length > 0 && length <= MAX_LENGTH, "a batch has between 1 byte and 512 KiB");
        MalformedException.require(work > 0 && work <= MAX_WEIGHT, "a batch has between 1 and 1,024 units of work");
        MalformedException.require(cutMillis >= 0 && expiryMillis >= cutMillis, "a batch expires before it is cut");
    }

    /** Creates a header of the first epoch. */
    public BatchHeader(Principal disperser, int length, int work, Hash root, long cutMillis, long expiryMillis) {
        this(disperser, length, work, root, cutMillis, expiryMillis, 0);
    }

    public static BatchHeader read(LayoutReader in) {
        long epoch = NO_EPOCH;
        if (in.peek() == EPOCH_TAG) {
            in.skip(1);
            epoch = in.i64();
            MalformedException.require(epoch >= 0, "a batch is of an unknown epoch");
        }
        return new BatchHeader(Principal.read(in), in.i32(), in.u16(), Hash.read(in), in.i64(), in.i64(), epoch);
    }

    /**
     * Claims are well formed only under a header with an epoch. So a batch that release 0.2 found void is still void, and
     * a verdict depends on the bytes alone.
     */
    public boolean hasEpoch() {
        return epoch != NO_EPOCH;
    }

    /** The number of the batch's epoch. A header that names none is of the first. */
    public long epochNumber() {
        return hasEpoch() ? epoch : Epoch.FIRST_EPOCH;
    }

    public static int weightOf(int length, int work) {
        return Math.max(MIN_WEIGHT, Math.max(work, Math.ceilDiv(length, BYTES_PER_UNIT)));
    }

    public Hash id() {
        return HashDomain.BATCH_HEADER.hash(this);
    }

    /** Returns how much of the ledger's capacity the batch takes. The batch has no more transactions than this. */
    public int weight() {
        return weightOf(length, work);
    }

    /** Block time decides this, and never a local clock, because storage deletes pieces by the same rule. */
    public boolean mayBeOrderedAt(long blockMillis) {
        return blockMillis >= cutMillis && blockMillis <= expiryMillis;
    }

    /** A record's own methods are slow until the optimising compiler has run, and an orderer compares each holder's copy. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BatchHeader that
                && root.equals(that.root)
                && cutMillis == that.cutMillis
                && expiryMillis == that.expiryMillis
                && length == that.length
                && work == that.work
                && epoch == that.epoch
                && disperser.equals(that.disperser);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * root.hashCode() + disperser.hashCode())
                + Long.hashCode(31 * (31 * cutMillis + expiryMillis) + 1031L * length + work);
    }

    @Override
    public void write(LayoutWriter out) {
        if (hasEpoch()) {
            out.u8(EPOCH_TAG).i64(epoch);
        }
        out.put(disperser).i32(length).u16(work).put(root).i64(cutMillis).i64(expiryMillis);
    }
}
