package granary.protocol.message;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.register.LeafRange;
import granary.protocol.register.RecordKey;

/**
 * A state sync query, which an executor that is catching up sends to another. Each answer can be verified against the
 * answers before it.
 */
public sealed interface ChunkQuery extends Encodable {
    /** The most blocks that one request may span. */
    int MAX_BLOCKS = 1024;

    static ChunkQuery read(LayoutReader in) {
        return switch (in.u8()) {
            case 1 -> new Head();
            case 2 -> new Page(in.i64(), in.i32());
            case 3 -> new Records(in.i64(), in.i64());
            case 4 -> new Results(in.i64(), in.i64());
            case 9 -> new Entries(in.i64(), in.i64(), in.i32());
            case 12 -> new Uses(RecordKey.OfKeyLog.read(in), in.i64());
            case 13 -> new FilePart(in.i64(), in.i32());
            case 14 -> new Period(in.i64(), in.i64());
            default -> throw new MalformedException("unknown kind of chunk");
        };
    }

    private static void requireSpan(long first, long last) {
        MalformedException.require(first > 0 && last >= first && last - first < MAX_BLOCKS, "no such span of blocks");
    }

    /** Asks for the latest seal, then its block's header, then the frontier of history at that height. */
    record Head() implements ChunkQuery {
        @Override
        public void write(LayoutWriter out) {
            out.u8(1);
        }
    }

    /** Asks for a page of the register as it was at a recent height, as {@code ProvenRecords}. */
    record Page(long height, int index) implements ChunkQuery {
        public Page {
            MalformedException.require(
                    index >= 0 && index <= Integer.MAX_VALUE >> LeafRange.MAX_LEVEL, "no such page of the register");
        }

        public LeafRange range() {
            return LeafRange.page(index);
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(2).i64(height).i32(index);
        }
    }

    /** Asks for the frontier of history just before these heights, then the record of each. */
    record Records(long first, long last) implements ChunkQuery {
        public Records {
            requireSpan(first, last);
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(3).i64(first).i64(last);
        }
    }

    /** Asks for all the results of these heights, one after another. */
    record Results(long first, long last) implements ChunkQuery {
        public Results {
            requireSpan(first, last);
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(4).i64(first).i64(last);
        }
    }

    /**
     * Asks for one slice of the entries of each of these heights, as far as the server's index has them. Each comes as
     * its height, its number, its path to the block's entries root, and its entries after their length in bytes.
     */
    record Entries(long first, long last, int slice) implements ChunkQuery {
        public Entries {
            requireSpan(first, last);
            MalformedException.require(slice >= 0, "no such slice");
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(9).i64(first).i64(last).i32(slice);
        }
    }

    /**
     * Asks for consecutive records, each as a {@code ProvenBlock} in the history of that size. They start with the last block before
     * that time, or with block 1.
     */
    record Period(long fromMillis, long size) implements ChunkQuery {
        public Period {
            MalformedException.require(size > 0, "no such history");
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(14).i64(fromMillis).i64(size);
        }
    }

    /** Asks for a part of the checkpoint file of that height. Part 0 is the ledger's head. */
    record FilePart(long height, int number) implements ChunkQuery {
        public FilePart {
            MalformedException.require(height > 0 && number >= 0, "no such part of a checkpoint");
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(13).i64(height).i32(number);
        }
    }

    /** Asks for the last page of a key log as it was at that size, as a {@code KeyLogPage}. */
    record Uses(RecordKey.OfKeyLog log, long size) implements ChunkQuery {
        public Uses {
            MalformedException.require(size > 0 && size < 1L << 62, "no such page of a key log");
        }

        /** The index of the page's first entry. */
        public long from() {
            return (size - 1) / KeyLogPage.ENTRIES * KeyLogPage.ENTRIES;
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(12).put(log).i64(size);
        }
    }
}
