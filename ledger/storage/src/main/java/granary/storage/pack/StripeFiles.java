package granary.storage.pack;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerklePath;
import granary.protocol.message.StorageMessage.PackPlace;
import granary.protocol.port.ImmutableFiles;
import granary.storage.store.BatchKey;
import granary.storage.store.StoredPiece;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Writes and reads one stripe's parts of the two files. The shard is this seat's piece of the blocks, and then its piece of each
 * batch, or zeros. So where everything lies in a shard follows from the blocks alone. The proofs are a sorted index, and then a
 * record for each batch.
 */
record StripeFiles(
        ImmutableFiles.Reader pack, long shardStart, ImmutableFiles.Reader proofs, long proofsStart, int batches) {
    /** An entry of a proof file's index has a batch's expiry, the start of its id, and the offset and length of its record. */
    private static final int ENTRY_BYTES = 24;

    /** Thrown when a read meets a failed checksum. */
    static final class DamagedPartException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    record Encoded(PackHead.StripeEntry entry, Bytes shard, Bytes proofs) {}

    private record IndexEntry(long expiryMillis, long idStart, int offset, int length) implements Encodable {
        static final Comparator<IndexEntry> ORDER =
                Comparator.comparingLong(IndexEntry::expiryMillis).thenComparingLong(IndexEntry::idStart);

        static IndexEntry of(BatchKey key, int offset, int length) {
            return new IndexEntry(key.expiryMillis(), key.batch().word0(), offset, length);
        }

        int compareTo(BatchKey key) {
            return ORDER.compare(this, of(key, 0, 0));
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(expiryMillis).i64(idStart).i32(offset).i32(length);
        }
    }

    /** Takes what the seat has of each of the stripe's batches, in order, which may be nothing. */
    static Encoded encode(Stripe stripe, List<StoredPiece> holdings, BatchCode code, int seat) {
        byte[] blocks = new LayoutWriter().each(stripe.blocks()).toArray();
        var shard = new LayoutWriter().raw(code.onePieceOf(blocks, seat));
        var index = new ArrayList<IndexEntry>();
        var records = new LayoutWriter();
        int indexBytes = holdings.size() * ENTRY_BYTES;
        for (StoredPiece holding : holdings) {
            BatchKey key = holding.key();
            List<Piece> pieces = holding.pieces();
            boolean isOwn = pieces.size() == 1 && pieces.getFirst().index() == code.pieceOf(seat, key.batch());
            int start = records.length();
            records.put(holding.header()).flag(isOwn);
            if (isOwn) {
                records.i32(shard.length()).put(pieces.getFirst().path());
                shard.raw(pieces.getFirst().data().array());
            } else {
                records.u8(pieces.size()).each(pieces);
                shard.raw(new byte[code.pieceLength(holding.header())]);
            }
            index.add(IndexEntry.of(key, indexBytes + start, records.length() - start));
        }
        byte[] shardBytes = shard.toArray();
        byte[] proofsBytes = indexed(index, records);
        var entry = new PackHead.StripeEntry(
                stripe.first().height(),
                blocks.length,
                shardBytes.length,
                HashDomain.LEAF.hash(shardBytes),
                index.size(),
                proofsBytes.length,
                index.isEmpty() ? 0 : index.getFirst().expiryMillis(),
                index.isEmpty() ? 0 : index.getLast().expiryMillis());
        return new Encoded(entry, Bytes.wrap(shardBytes), Bytes.wrap(proofsBytes));
    }

    /** Returns proofs that have their pieces in them, and so need no shard. */
    static byte[] standalone(List<StoredPiece> holdings) {
        var index = new ArrayList<IndexEntry>();
        var records = new LayoutWriter();
        for (StoredPiece holding : holdings) {
            int start = records.length();
            records.put(holding.header())
                    .flag(false)
                    .u8(holding.pieces().size())
                    .each(holding.pieces());
            index.add(IndexEntry.of(holding.key(), holdings.size() * ENTRY_BYTES + start, records.length() - start));
        }
        return indexed(index, records);
    }

    private static byte[] indexed(List<IndexEntry> index, LayoutWriter records) {
        index.sort(IndexEntry.ORDER);
        return new LayoutWriter().each(index).raw(records.toArray()).toArray();
    }

    /**
     * Returns what the stripe has of the batch, each piece checked against the batch's root. Contents that are wrong although their
     * checksums hold give a {@link MalformedException}.
     */
    List<Piece> find(BatchKey key, BatchCode code, int seat) {

        // Ids can be made to start alike, and a block may name a batch again.
        for (int place = firstFrom(key); place < batches && entry(place).compareTo(key) == 0; place++) {
            IndexEntry entry = entry(place);
            var in = new LayoutReader(sound(proofs, proofsStart + entry.offset(), entry.length()));
            StoredPiece holding = holding(in, code, seat);
            if (!holding.pieces().isEmpty() && holding.key().equals(key)) {
                return holding.pieces();
            }
        }
        return List.of();
    }

    /** Returns every holding that the index leads to, checked likewise, in the order of the blocks. */
    List<StoredPiece> all(byte[] stripeProofs, BatchCode code, int seat) {
        return IntStream.range(0, batches)
                .mapToObj(this::entry)
                .sorted(Comparator.comparingInt(IndexEntry::offset))
                .map(entry -> {
                    var in = new LayoutReader(stripeProofs);
                    in.skip(entry.offset());
                    return holding(new LayoutReader(in.raw(entry.length())), code, seat);
                })
                .toList();
    }

    /** Reads the pieces' places in a shard that ends at this offset, without the proofs. Damaged ones are left out. */
    static Map<BatchHeader, PieceSource.Unproven> unproven(
            ImmutableFiles.Reader pack, long volume, long shardEnd, Stripe stripe, BatchCode code) {
        var pieces = new HashMap<BatchHeader, PieceSource.Unproven>();
        long offset = shardEnd;
        for (BatchHeader header : stripe.batches().reversed()) {
            offset -= code.pieceLength(header);
            byte[] data = pack.read(offset, code.pieceLength(header));
            if (data != null) {
                pieces.put(
                        header, new PieceSource.Unproven(new PackPlace(volume, offset, data.length), Bytes.wrap(data)));
            }
        }
        return pieces;
    }

    /** Whether a search of the index finds the batch. */
    boolean lists(BatchKey key) {
        int place = firstFrom(key);
        return place < batches && entry(place).compareTo(key) == 0;
    }

    private int firstFrom(BatchKey key) {
        int low = 0;
        for (int high = batches; low < high; ) {
            int middle = (low + high) >>> 1;
            if (entry(middle).compareTo(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private StoredPiece holding(LayoutReader in, BatchCode code, int seat) {
        BatchHeader header = BatchHeader.read(in);
        List<Piece> pieces = in.flag()
                ? List.of(new Piece(
                        code.pieceOf(seat, header.id()),
                        Bytes.wrap(sound(pack, shardStart + in.i32(), code.pieceLength(header))),
                        MerklePath.read(in)))
                : in.each(in.u8(), Piece::read);
        MalformedException.require(
                pieces.stream().allMatch(piece -> code.belongs(header, piece)), "a piece does not match its root");
        return new StoredPiece(header, pieces);
    }

    private IndexEntry entry(int place) {
        var in = new LayoutReader(sound(proofs, proofsStart + (long) place * ENTRY_BYTES, ENTRY_BYTES));
        return new IndexEntry(in.i64(), in.i64(), in.i32(), in.i32());
    }

    static byte[] sound(ImmutableFiles.Reader file, long offset, int length) {
        byte[] bytes = file.read(offset, length);
        if (bytes == null) {
            throw new DamagedPartException();
        }
        return bytes;
    }
}
