package granary.execution.index.store;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Entry;
import granary.protocol.state.PackedEntries;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes the compact stored form of a page, which is a few neighbouring entries of one block. It leaves
 * out the height, which is in the page's key, each transaction's key, which the archive has in the result at the
 * entry's position, and whatever an entry shares with the one before it. Half of what remains is the hashes that chain
 * the entries.
 *
 * <p>A codec reuses one buffer, so it is for one task.
 */
final class PageCodec {
    private static final int SAME_TRANSACTION = 1;
    private static final int SAME_STEP = 2;

    /** The entry is the payee's side of the one before: the accounts change places, and the amount changes sign. */
    private static final int OTHER_SIDE = 4;

    private static final int NOTHING_HELD = 8;

    /** Finds the transactions' keys among a block's results. */
    interface Keys {
        void copyTo(ByteBuffer out, int position);
    }

    /** The buffer is large enough for a page in either form, even if every number in it is of the longest kind. */
    private final ByteBuffer out = ByteBuffer.allocate(EntrySlice.PAGE_ENTRIES * (Entry.MAX_BYTES + Varints.MAX_BYTES));

    byte[] encode(EntryView first, int count) {
        Varints.write(out.clear(), first.timeMillis());
        EntryView last = null;
        for (int written = 0; written < count; written++) {
            EntryView entry = last == null ? first : last.next();
            write(entry, last);
            last = entry;
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    PackedEntries decode(long height, byte[] page, Keys keys) {
        var in = new LayoutReader(page);
        long timeMillis = Varints.read(in);
        out.clear();
        EntryView last = null;
        for (int count = 0; in.remaining() > 0; count++) {
            MalformedException.require(count < EntrySlice.PAGE_ENTRIES, "a page has too many entries");
            var entry = new EntryView(out, out.position());
            read(in, page, last, height, timeMillis, keys);
            last = entry;
        }
        return new PackedEntries(Bytes.wrap(Arrays.copyOf(out.array(), out.position())));
    }

    private void write(EntryView entry, @Nullable EntryView last) {
        int flags = flagsOf(entry, last);
        entry.copyPreviousTo(out.put((byte) flags));
        if ((flags & OTHER_SIDE) == 0) {
            Varints.write(out, entry.account());
        }
        Varints.write(out, entry.member());
        Varints.write(out, entry.sequence());
        if ((flags & SAME_TRANSACTION) == 0) {
            Varints.writeSigned(out, (long) entry.position() - (last == null ? 0 : last.position()));
            if (entry.position() == Entry.NO_POSITION) {
                entry.copyKeyTo(out);
            }
        }
        if ((flags & SAME_STEP) == 0) {
            out.putShort(entry.stepAndKind());
        }
        if ((flags & OTHER_SIDE) == 0) {
            Varints.writeSigned(out, entry.counterparty());
            Varints.writeSigned(out, entry.amount());
        }
        if ((flags & NOTHING_HELD) == 0) {
            Varints.writeSigned(out, entry.heldAmount());
        }
        Varints.write(out, entry.balance());
        if ((flags & NOTHING_HELD) == 0) {
            Varints.write(out, entry.held());
        }
        if ((flags & SAME_TRANSACTION) == 0) {
            entry.copyReferenceTo(out);
        }
    }

    /** Appends one entry to the buffer, field by field in the order of {@link Entry}. */
    private void read(LayoutReader in, byte[] page, @Nullable EntryView last, long height, long timeMillis, Keys keys) {
        int flags = in.u8();
        EntryView sameTransaction = (flags & SAME_TRANSACTION) == 0 ? null : last;
        EntryView sameStep = (flags & SAME_STEP) == 0 ? null : last;
        EntryView otherSide = (flags & OTHER_SIDE) == 0 ? null : last;
        boolean nothingHeld = (flags & NOTHING_HELD) != 0;
        out.put(page, in.skip(Hash.BYTES), Hash.BYTES);
        out.putLong(otherSide != null ? otherSide.counterparty() : Varints.read(in));
        out.putShort((short) Varints.read(in)).putLong(Varints.read(in));
        out.putLong(height).putLong(timeMillis);
        if (sameTransaction != null) {
            sameTransaction.copyKeyTo(out.putInt(sameTransaction.position()));
        } else {
            int position = (int) ((last == null ? 0 : last.position()) + Varints.readSigned(in));
            out.putInt(position);
            if (position == Entry.NO_POSITION) {
                out.put(in.raw(EntryView.KEY_BYTES));
            } else {
                keys.copyTo(out, position);
            }
        }
        out.putShort(sameStep != null ? sameStep.stepAndKind() : (short) in.u16());
        out.putLong(otherSide != null ? otherSide.account() : Varints.readSigned(in));
        out.putLong(otherSide != null ? -otherSide.amount() : Varints.readSigned(in));
        out.putLong(nothingHeld ? 0 : Varints.readSigned(in)).putLong(Varints.read(in));
        out.putLong(nothingHeld ? 0 : Varints.read(in));
        if (sameTransaction != null) {
            sameTransaction.copyReferenceTo(out);
        } else {
            int length = in.u8();
            MalformedException.require(length <= Entry.MAX_BYTES - Entry.MIN_BYTES, "a reference is too long");
            out.put((byte) length).put(page, in.skip(length), length);
        }
    }

    private static int flagsOf(EntryView entry, @Nullable EntryView last) {
        int flags = entry.heldAmount() == 0 && entry.held() == 0 ? NOTHING_HELD : 0;
        if (last == null) {
            return flags;
        }
        boolean otherSide = entry.account() == last.counterparty()
                && entry.counterparty() == last.account()
                && entry.amount() == -last.amount();
        return flags
                | (entry.hasTransactionOf(last) ? SAME_TRANSACTION : 0)
                | (entry.stepAndKind() == last.stepAndKind() ? SAME_STEP : 0)
                | (otherSide ? OTHER_SIDE : 0);
    }
}
