package granary.protocol.statement;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenEntry;
import java.util.List;

/** Some entries of one block, with their Merkle proofs. */
public record BlockEntries(ProvenBlock block, List<ProvenEntry> entries) implements Encodable {
    public BlockEntries {
        entries = List.copyOf(entries);
        MalformedException.require(!entries.isEmpty(), "a block is shown without entries");
    }

    public static BlockEntries read(LayoutReader in) {
        return new BlockEntries(ProvenBlock.read(in), in.each(in.u16(), ProvenEntry::read));
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(block).u16(entries.size()).each(entries);
    }
}
