package granary.storage.pack;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.port.ImmutableFiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The table of contents with which both a pack and its proof file end, so that damage to one copy costs nothing. It names a
 * seat, and no key or epoch, so the files serve whoever holds that seat.
 *
 * @param stripes newest first, as they lie in both files
 */
record PackHead(Hash network, int seat, long volume, BlockHeader first, BlockHeader last, List<StripeEntry> stripes)
        implements Encodable {
    /** The version of the layout of packs and proof files. */
    private static final int VERSION = 1;

    /**
     * What the files have of one stripe.
     *
     * @param blocksBytes the length of its blocks before coding
     * @param shardHash a leaf of the Merkle tree by which holders could vouch for the pack
     */
    record StripeEntry(
            long firstHeight,
            int blocksBytes,
            int shardBytes,
            Hash shardHash,
            int batches,
            int proofsBytes,
            long leastExpiryMillis,
            long mostExpiryMillis)
            implements Encodable {
        static StripeEntry read(LayoutReader in) {
            return new StripeEntry(in.i64(), in.i32(), in.i32(), Hash.read(in), in.i32(), in.i32(), in.i64(), in.i64());
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(firstHeight).i32(blocksBytes).i32(shardBytes).put(shardHash);
            out.i32(batches).i32(proofsBytes).i64(leastExpiryMillis).i64(mostExpiryMillis);
        }
    }

    PackHead {
        stripes = List.copyOf(stripes);
    }

    /** Returns null if the end of the file is damaged, and throws a {@link MalformedException} if it is sound but no head. */
    static @Nullable PackHead endOf(ImmutableFiles.Reader file) {
        long end = file.length() - Integer.BYTES;
        byte[] size = file.read(end, Integer.BYTES);
        if (size == null) {
            return null;
        }
        int length = new LayoutReader(size).i32();
        MalformedException.require(length > 0 && length <= end, "the file does not end in a head");
        byte[] head = file.read(end - length, length);
        return head == null ? null : LayoutReader.decode(head, PackHead::read);
    }

    private static PackHead read(LayoutReader in) {
        MalformedException.require(in.u8() == VERSION, "the pack is of another version");
        return new PackHead(
                Hash.read(in),
                in.u16(),
                in.i64(),
                BlockHeader.read(in),
                BlockHeader.read(in),
                in.each(in.i32(), StripeEntry::read));
    }

    /** The bytes with which a file ends. */
    byte[] trailer() {
        byte[] head = encode();
        return new LayoutWriter().raw(head).i32(head.length).toArray();
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(VERSION).put(network).u16(seat).i64(volume).put(first).put(last);
        out.i32(stripes.size()).each(stripes);
    }
}
