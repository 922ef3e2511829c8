package granary.protocol.stripe;

import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The hashes of every seat's shard of one stripe. A shard is the seat's piece of the blocks, and then its piece of each batch. All
 * honest holders compute the same manifest.
 *
 * @param blocksBytes the length of the blocks before coding
 * @param odd where the pieces of uncertified, untimely and wrongly coded batches lie, in rising order. Honest holders differ in what they
 *     have there, so it is hashed as zeros
 */
public record StripeManifest(int blocksBytes, int shardBytes, List<Span> odd, List<SeatHashes> seats)
        implements Encodable {
    /** A part of a shard. */
    public record Span(int offset, int length) implements Encodable {
        @Override
        public void write(LayoutWriter out) {
            out.i32(offset).i32(length);
        }
    }

    /** The hashes of a seat's piece of the blocks, and of the rest of its shard. */
    public record SeatHashes(Hash blocks, Hash batches) implements Encodable {
        @Override
        public void write(LayoutWriter out) {
            out.put(blocks).put(batches);
        }
    }

    public StripeManifest {
        odd = List.copyOf(odd);
        seats = List.copyOf(seats);
        long end = 0;
        for (Span span : odd) {
            MalformedException.require(span.offset >= end && span.length >= 0, "a manifest's odd batches overlap");
            end = (long) span.offset + span.length;
        }
        MalformedException.require(blocksBytes > 0 && end <= shardBytes, "no stripe has such lengths");
    }

    public static StripeManifest read(LayoutReader in) {
        return new StripeManifest(
                in.i32(),
                in.i32(),
                in.each(in.i32(), each -> new Span(each.i32(), each.i32())),
                in.each(in.u16(), each -> new SeatHashes(Hash.read(each), Hash.read(each))));
    }

    public int blocksPieceBytes(BatchCode code) {
        return Math.ceilDiv(blocksBytes, code.piecesNeeded());
    }

    /** Whether this is the seat's shard, or its piece of the blocks. */
    public boolean matches(int seat, Bytes shard, boolean blocksOnly, BatchCode code) {
        int start = blocksPieceBytes(code);
        if (seat >= seats.size() || start > shard.length() || shard.length() != (blocksOnly ? start : shardBytes)) {
            return false;
        }
        SeatHashes hashes = seats.get(seat);
        return HashDomain.LEAF.hash(shard.array(), 0, start).equals(hashes.blocks)
                && (blocksOnly
                        || HashDomain.LEAF
                                .hash(masked(shard), start, shardBytes - start)
                                .equals(hashes.batches));
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(blocksBytes)
                .i32(shardBytes)
                .i32(odd.size())
                .each(odd)
                .u16(seats.size())
                .each(seats);
    }

    private byte[] masked(Bytes shard) {
        byte[] masked = odd.isEmpty() ? shard.array() : shard.array().clone();
        odd.forEach(span -> Arrays.fill(masked, span.offset, span.offset + span.length, (byte) 0));
        return masked;
    }

    /** Computes a manifest from a stripe's blocks, and then each of their batches in order. */
    public static final class Builder {
        private final BatchCode code;
        private final int blocksBytes;
        private final List<Hash> ofBlocks;
        private final List<MessageDigest> ofBatches;
        private final List<Span> odd = new ArrayList<>();
        private int shardBytes;

        public Builder(BatchCode code, List<Block> blocks) {
            this.code = code;
            BatchCode.Coded coded = code.encode(new LayoutWriter().each(blocks).toArray());
            blocksBytes = coded.batch().length();
            shardBytes = coded.pieces().getFirst().data().length();
            ofBlocks = coded.pieces().stream()
                    .map(piece -> HashDomain.LEAF.hash(piece.data().array()))
                    .toList();
            ofBatches = ofBlocks.stream().map(_ -> HashDomain.LEAF.begin()).toList();
        }

        public void add(BatchHeader header, BatchCode.Coded batch) {
            Hash id = header.id();
            for (int seat = 0; seat < ofBatches.size(); seat++) {
                ofBatches
                        .get(seat)
                        .update(batch.pieces()
                                .get(code.pieceOf(seat, id))
                                .data()
                                .array());
            }
            shardBytes += code.pieceLength(header);
        }

        public void addOdd(BatchHeader header) {
            var zeros = new byte[code.pieceLength(header)];
            ofBatches.forEach(digest -> digest.update(zeros));
            odd.add(new Span(shardBytes, zeros.length));
            shardBytes += zeros.length;
        }

        public StripeManifest build() {
            return new StripeManifest(
                    blocksBytes,
                    shardBytes,
                    odd,
                    IntStream.range(0, ofBlocks.size())
                            .mapToObj(seat -> new SeatHashes(
                                    ofBlocks.get(seat),
                                    Hash.at(ofBatches.get(seat).digest(), 0)))
                            .toList());
        }
    }
}
