package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;

/**
 * The summary of one executed block, with the Merkle roots of its results and entries. The record of height h is leaf h
 * - 1 of the history tree.
 */
public record BlockRecord(
        long height, Hash block, long timeMillis, int results, Hash resultsRoot, int entries, Hash entriesRoot)
        implements Encodable {
    public static BlockRecord read(LayoutReader in) {
        return new BlockRecord(in.i64(), Hash.read(in), in.i64(), in.i32(), Hash.read(in), in.i32(), Hash.read(in));
    }

    public Hash leaf() {
        return HashDomain.LEAF.hash(this);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(height)
                .put(block)
                .i64(timeMillis)
                .i32(results)
                .put(resultsRoot)
                .i32(entries)
                .put(entriesRoot);
    }
}
