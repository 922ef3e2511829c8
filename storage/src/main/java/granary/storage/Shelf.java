package granary.storage;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Segment;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.genesis.Genesis;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.verify.Verified;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The pieces on disk, and the one rule by which any is deleted: the finalized chain, followed without gaps, has passed
 * the batch's expiry without naming it.
 *
 * <p>Only batches that the chain has not yet passed are in memory, and the quotas bound those. Whatever following a
 * segment changes is written together with the record of having followed it, so a crash can undo both but never one.
 */
final class Shelf {
    enum State {
        /** On its way to the disk. */
        SYNCING,
        /** On disk, and not yet in the chain. */
        HELD,
        /** In the chain, so its piece stays for good, whether it is here yet or not. */
        ORDERED
    }

    /** What one disperser has here that is not yet ordered. */
    record Unordered(int batches, long bytes) {
        static final Unordered NONE = new Unordered(0, 0);
    }

    private record Current(int disperser, int length, State state) implements Encodable {
        static Current of(BatchHeader header, State state) {
            return new Current(header.disperser(), header.length(), state);
        }

        static Current read(Reader in) {
            return new Current(in.u16(), in.i32(), readState(in));
        }

        /** To guess that a batch is not ordered would be to delete its piece. */
        private static State readState(Reader in) {
            return switch (in.u8()) {
                case 0 -> State.HELD;
                case 1 -> State.ORDERED;
                default -> throw new MalformedException("unknown state of a batch");
            };
        }

        @Override
        public void write(Writer out) {
            out.u16(disperser).i32(length).u8(state == State.ORDERED ? 1 : 0);
        }
    }

    private final Disk disk;
    private final NavigableMap<BatchKey, Current> current = new TreeMap<>();
    private final Map<Integer, Unordered> unordered = new HashMap<>();
    private BlockHeader followed;

    Shelf(Genesis genesis, Disk disk) {
        this.disk = disk;
        byte[] stored = disk.get(Table.FOLLOWED.first());
        followed = stored == null
                ? BlockHeader.first(genesis)
                : UnreadableDataException.decodeStored(stored, BlockHeader::read);
        for (Disk.Entry entry : disk.scan(Table.CURRENT.first(), Table.CURRENT.end(), Integer.MAX_VALUE)) {
            set(Table.decodeKey(entry.key(), BatchKey::read), entry.decode(Current::read));
        }
    }

    /** The last block followed. Its time is the only clock that decides what is kept. */
    BlockHeader followed() {
        return followed;
    }

    /** Null for a batch that is new to this node, or that the chain has passed. */
    @Nullable
    State stateOf(BatchKey key) {
        Current known = current.get(key);
        return known == null ? null : known.state();
    }

    Unordered unorderedOf(int disperser) {
        return unordered.getOrDefault(disperser, Unordered.NONE);
    }

    /** Keeps the piece of a new batch that the chain has not passed. */
    void put(Holding holding, Runnable durable) {
        BatchKey key = holding.key();
        Current held = Current.of(holding.header(), State.HELD);
        set(key, Current.of(holding.header(), State.SYNCING));
        disk.sync(holding.putIn(new Writes()).put(Table.CURRENT.key(key), held.encode()), () -> {
            if (stateOf(key) == State.SYNCING) {
                set(key, held);
            }
            durable.run();
        });
    }

    /**
     * Moves on by one segment, adding the changes to the writes.
     *
     * @return the certificates in it whose pieces are not here
     */
    List<AvailabilityCertificate> follow(Verified<Segment> verified, Writes writes) {
        Segment segment = verified.value();
        if (!segment.blocks().getFirst().header().follows(followed)) {
            throw new IllegalStateException("a gap in the chain after height " + followed.height());
        }
        followed = segment.last();
        var lacking = new ArrayList<AvailabilityCertificate>();
        for (Block block : segment.blocks()) {
            for (AvailabilityCertificate certificate : block.certificates()) {
                BatchHeader header = certificate.header();
                if (header.mayBeOrderedAt(block.header().timeMillis()) && !markOrdered(header, writes)) {
                    lacking.add(certificate);
                }
            }
        }
        forgetPassed(writes);
        writes.put(Table.FOLLOWED.first(), followed.encode());
        return lacking;
    }

    /** Returns whether the batch was known. */
    private boolean markOrdered(BatchHeader header, Writes writes) {
        BatchKey key = BatchKey.of(header);
        boolean known = current.containsKey(key);
        // The mark stops a late piece from being filed as unordered. One that the chain has passed is refused anyway.
        if (known || key.expiryMillis() >= followed.timeMillis()) {
            Current ordered = Current.of(header, State.ORDERED);
            set(key, ordered);
            writes.put(Table.CURRENT.key(key), ordered.encode());
        }
        return known;
    }

    private void forgetPassed(Writes writes) {
        while (!current.isEmpty() && current.firstKey().expiryMillis() < followed.timeMillis()) {
            Map.Entry<BatchKey, Current> passed = current.pollFirstEntry();
            tally(passed.getValue(), -1);
            writes.delete(Table.CURRENT.key(passed.getKey()));
            if (passed.getValue().state() != State.ORDERED) {
                writes.delete(Table.PIECES.key(passed.getKey()));
            }
        }
    }

    private void set(BatchKey key, Current batch) {
        Current before = current.put(key, batch);
        if (before != null) {
            tally(before, -1);
        }
        tally(batch, 1);
    }

    private void tally(Current batch, int sign) {
        if (batch.state() != State.ORDERED) {
            Unordered before = unorderedOf(batch.disperser());
            unordered.put(
                    batch.disperser(),
                    new Unordered(before.batches() + sign, before.bytes() + (long) sign * batch.length()));
        }
    }
}
