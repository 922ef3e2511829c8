package granary.protocol.stripe;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.IntUnaryOperator;

/**
 * Just enough shards that match one manifest, and the blocks that they decode to. Those are linked by their hashes, and include the
 * block that the reader knows. Any above that one are unproven. It is immutable, and tasks use it.
 */
public final class DecodedStripe {
    /** A stripe takes no further block once its blocks and their batches have so many bytes. This is part of the packs' format. */
    public static final int FULL_BYTES = 8 << 20;

    private final BatchCode code;
    private final SortedMap<Integer, Bytes> bySeat;
    private final List<Block> blocks;
    private final List<BatchHeader> batches;
    private final int[] offsets;
    private final boolean isVouchedFor;
    private final BitSet odd = new BitSet();

    private DecodedStripe(
            BatchCode code, StripeManifest manifest, SortedMap<Integer, Bytes> bySeat, boolean isVouchedFor) {
        this.code = code;
        this.isVouchedFor = isVouchedFor;
        this.bySeat = bySeat;
        int offset = manifest.blocksPieceBytes(code);
        var in = new LayoutReader(code.bytesOf(piecesAt(0, offset, seat -> seat), manifest.blocksBytes()));
        var read = new ArrayList<Block>();
        while (in.remaining() > 0) {
            Block block = Block.read(in);
            MalformedException.require(
                    read.isEmpty() || block.header().follows(read.getLast().header()), "the blocks are not linked");
            read.add(block);
        }
        blocks = List.copyOf(read);
        batches = blocks.stream().flatMap(block -> block.batches().stream()).toList();
        offsets = new int[batches.size()];
        var oddSpans = new HashSet<>(manifest.odd());
        for (int place = 0; place < offsets.length; place++) {
            int length = code.pieceLength(batches.get(place));
            MalformedException.require(length <= manifest.shardBytes() - offset, "the batches do not fit the shards");
            odd.set(place, oddSpans.contains(new StripeManifest.Span(offset, length)));
            offsets[place] = offset;
            offset += length;
        }
    }

    /** Returns nothing unless the shards decode to linked blocks, one of which has this digest. */
    static Optional<DecodedStripe> of(
            BatchCode code,
            StripeManifest manifest,
            SortedMap<Integer, Bytes> bySeat,
            boolean isVouchedFor,
            Hash known) {
        try {
            return Optional.of(new DecodedStripe(code, manifest, bySeat, isVouchedFor))
                    .filter(stripe -> stripe.blocks.stream()
                            .anyMatch(block -> block.digest().equals(known)));
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    /** Whether more than f holders offer the manifest, so that an honest one has computed it. */
    public boolean isVouchedFor() {
        return isVouchedFor;
    }

    /** Lowest first. */
    public List<Block> blocks() {
        return blocks;
    }

    /** Whether the manifest claims that the shards do not have the batch in this place, counted through all the blocks. */
    public boolean isOdd(int place) {
        return odd.get(place);
    }

    /** Returns the batch in this place, if the shards give one with the right root. They must be whole. */
    public Optional<BatchCode.Coded> rebuild(int place) {
        return code.rebuild(batches.get(place), piecesOf(place));
    }

    /** Returns every batch that is not odd by its id, or nothing if any of them lacks the right root. The shards must be whole. */
    public Optional<Map<Hash, Bytes>> contents() {
        var contents = new HashMap<Hash, Bytes>();
        for (int place = odd.nextClearBit(0); place < batches.size(); place = odd.nextClearBit(place + 1)) {
            Optional<BatchCode.Coded> batch = rebuild(place);
            if (batch.isEmpty()) {
                return Optional.empty();
            }
            contents.put(batches.get(place).id(), batch.get().batch());
        }
        return Optional.of(contents);
    }

    private List<Piece> piecesOf(int place) {
        BatchHeader header = batches.get(place);
        Hash id = header.id();
        return piecesAt(offsets[place], code.pieceLength(header), seat -> code.pieceOf(seat, id));
    }

    private List<Piece> piecesAt(int offset, int length, IntUnaryOperator pieceOfSeat) {
        return bySeat.entrySet().stream()
                .map(shard -> new Piece(
                        pieceOfSeat.applyAsInt(shard.getKey()),
                        Bytes.wrap(Arrays.copyOfRange(shard.getValue().array(), offset, offset + length)),
                        MerklePath.EMPTY))
                .toList();
    }
}
