package granary.storage.store;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A queue on disk of ordered batches whose pieces this node lacks. A day's worth would not fit in memory. */
public final class RepairQueue {
    /** The entries of the queue that are read from the disk at a time. */
    private static final int PAGE = 32;

    /**
     * An item stays on disk until it is {@linkplain #remove removed}, so after a crash it is simply taken again.
     *
     * @param unchecked the batch's certificate, unless that was verified before the item was added
     */
    public record Item(
            long number, CertifiedBatch batch, @Nullable AvailabilityCertificate unchecked) {}

    private final Disk disk;
    private final StorageTable table;
    private final Deque<Item> page = new ArrayDeque<>();
    /** The numbers of the items that have been read from the disk and not yet removed. */
    private final NavigableSet<Long> open = new TreeSet<>();

    private long nextToRead;
    private long nextToAdd;
    private long added;

    RepairQueue(Disk disk, StorageTable table) {
        this.disk = disk;
        this.table = table;
        Disk.Entry last = disk.last(table.first(), table.end());
        if (last != null) {
            nextToRead = numberOf(disk.scan(table.first(), table.end(), 1).getFirst());
            nextToAdd = numberOf(last) + 1;
        }
    }

    /** After a restart this may count a few too many, until they are reached. Zero is always exact. */
    public long size() {
        return nextToAdd - nextToRead + open.size();
    }

    /** The number that the next item will have. */
    public long end() {
        return nextToAdd;
    }

    /** Whether every item has been removed that was added before {@link #end} returned this number. */
    public boolean isEmptyBefore(long end) {
        return nextToRead >= end && open.lower(end) == null;
    }

    /** How many have been added since this node started. */
    public long added() {
        return added;
    }

    public void add(CertifiedBatch batch, Writes writes) {
        add(batch.encode(), writes);
    }

    /** Adds a batch whose certificate must be verified before anybody is asked for its pieces. */
    public void addUnchecked(CertifiedBatch batch, AvailabilityCertificate certificate, Writes writes) {
        add(new LayoutWriter().put(batch).put(certificate).toArray(), writes);
    }

    private void add(byte[] row, Writes writes) {
        added++;
        writes.put(key(nextToAdd++), row);
    }

    /** Returns the oldest item not yet taken, or null if there is none or it has not reached the disk. */
    public @Nullable Item take() {
        if (page.isEmpty() && nextToRead < nextToAdd) {
            for (Disk.Entry entry : disk.scan(key(nextToRead), key(nextToAdd), PAGE)) {
                page.add(entry.decode(in -> new Item(
                        numberOf(entry),
                        CertifiedBatch.read(in),
                        in.remaining() == 0 ? null : AvailabilityCertificate.read(in))));
                nextToRead = numberOf(entry) + 1;
                open.add(numberOf(entry));
            }
        }
        return page.poll();
    }

    /** Removes an item with these writes, which hold whatever takes its place. It counts until {@link #onRemoved}. */
    public void remove(Item item, Writes replacement) {
        replacement.delete(key(item.number()));
    }

    /** The writes that remove the item have reached the disk. */
    public void onRemoved(Item item) {
        open.remove(item.number());
    }

    /** Removes every item, even those that have been taken. Their numbers are not used again before a restart. */
    public void clear(Writes writes) {
        page.clear();
        open.clear();
        nextToRead = nextToAdd;
        writes.deleteRange(table.first(), table.end());
    }

    private byte[] key(long number) {
        return table.key(out -> out.i64(number));
    }

    private static long numberOf(Disk.Entry entry) {
        return StorageTable.decodeKey(entry.key(), LayoutReader::i64);
    }
}
