package granary.execution.ledger.history;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.state.Seal;

/** A ledger head together with the seal that proves it. */
public record SealedHead(Seal seal, LedgerHead head) implements Encodable {
    public SealedHead {
        MalformedException.require(
                head.attestation().equals(seal.attestation())
                        && head.history().size() == head.height()
                        && head.history().root().equals(head.state().historyRoot()),
                "the seal is of another head");
    }

    /** Checks that the parts belong together, but not the seal's signatures. */
    public static SealedHead read(LayoutReader in) {
        Seal seal = Seal.read(in);
        return new SealedHead(
                seal,
                new LedgerHead(
                        BlockHeader.read(in),
                        seal.state(),
                        seal.attestation().resultsRoot(),
                        HistoryFrontier.read(in)));
    }

    public long height() {
        return head.height();
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(seal).put(head.header()).put(head.history());
    }
}
