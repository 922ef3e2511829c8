package granary.protocol.statement;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.state.Entry;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenEntry;
import granary.protocol.state.Seal;

/** One entry, with the Merkle paths that prove it under a seal. */
public record EntryProof(ProvenEntry proven, ProvenBlock block, Seal seal) implements Encodable {
    public static EntryProof read(LayoutReader in) {
        return new EntryProof(ProvenEntry.read(in), ProvenBlock.read(in), Seal.read(in));
    }

    public Entry entry() {
        return proven.entry();
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(proven).put(block).put(seal);
    }
}
