package granary.testbed.sim.check;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One seat's pack and manifests of a volume, read by the layout in {@code docs/formats.md} and with none of the storage layer's code.
 *
 * @param stripes newest first
 */
record ManifestedVolume(int seat, BlockHeader last, List<StripeShard> stripes) {
    /**
     * @param oddOffsets where the pieces of odd batches begin
     * @param matches whether the shard has the hashes that the manifest gives this seat
     * @param oddPieces the pieces that are kept of odd batches, with their paths
     */
    record StripeShard(
            long firstHeight,
            int blocksBytes,
            Bytes shard,
            Bytes manifest,
            Set<Integer> oddOffsets,
            boolean matches,
            Map<Hash, List<Piece>> oddPieces) {}

    static ManifestedVolume of(byte[] pack, byte[] manifests, int piecesNeeded) {
        int headBytes = new LayoutReader(manifests, manifests.length - 4, 4).i32();
        int headStart = manifests.length - 4 - headBytes;
        var head = new LayoutReader(manifests, headStart, headBytes);
        head.skip(1 + Hash.BYTES);
        int seat = head.u16();
        head.skip(Long.BYTES);
        BlockHeader last = head.each(2, BlockHeader::read).getLast();
        int count = head.i32();
        var table = new LayoutReader(manifests, headStart - 16 * count, 16 * count);
        var shards = new LayoutReader(pack);
        var stripes = new ArrayList<StripeShard>();
        while (stripes.size() < count) {
            long firstHeight = head.i64();
            int blocksBytes = head.i32();
            byte[] shard = shards.raw(head.i32());
            head.skip(Hash.BYTES + 2 * 4 + 2 * Long.BYTES);
            var in = new LayoutReader(manifests);
            in.skip(Math.toIntExact(table.i64()));
            byte[] manifest = in.raw(table.i32());
            var oddOffsets = new HashSet<Integer>();
            boolean matches = matches(manifest, seat, shard, Math.ceilDiv(blocksBytes, piecesNeeded), oddOffsets);
            stripes.add(new StripeShard(
                    firstHeight,
                    blocksBytes,
                    Bytes.wrap(shard),
                    Bytes.wrap(manifest),
                    oddOffsets,
                    matches,
                    oddPieces(in, table.i32())));
        }
        return new ManifestedVolume(seat, last, stripes);
    }

    private static boolean matches(byte[] manifest, int seat, byte[] shard, int blocksPiece, Set<Integer> oddOffsets) {
        var in = new LayoutReader(manifest);
        in.skip(2 * 4);
        byte[] masked = shard.clone();
        for (int left = in.i32(); left > 0; left--) {
            int offset = in.i32();
            oddOffsets.add(offset);
            Arrays.fill(masked, offset, offset + in.i32(), (byte) 0);
        }
        in.skip(2 + seat * 2 * Hash.BYTES);
        return Hash.read(in).equals(HashDomain.LEAF.hash(masked, 0, blocksPiece))
                && Hash.read(in).equals(HashDomain.LEAF.hash(masked, blocksPiece, masked.length - blocksPiece));
    }

    private static Map<Hash, List<Piece>> oddPieces(LayoutReader in, int batches) {
        var pieces = new HashMap<Hash, List<Piece>>();
        in.skip(24 * batches);
        for (int left = batches; left > 0; left--) {
            Hash batch = BatchHeader.read(in).id();
            in.skip(1);
            pieces.put(batch, in.each(in.u8(), Piece::read));
        }
        return pieces;
    }
}
