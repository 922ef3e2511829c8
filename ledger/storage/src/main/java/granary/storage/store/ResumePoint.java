package granary.storage.store;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Epoch;

/** A followed block, with what a {@link PieceStore} needs to go on from it. */
public record ResumePoint(BlockHeader block, CutHorizon horizon) implements Encodable {
    public static ResumePoint first(Epoch epoch) {
        return new ResumePoint(BlockHeader.first(epoch), CutHorizon.FIRST);
    }

    public static ResumePoint read(LayoutReader in) {
        return new ResumePoint(BlockHeader.read(in), CutHorizon.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(block).put(horizon);
    }
}
