package granary.execution.ledger;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.state.Seal;

/** A head with the seal on it. */
public record SealedHead(Seal seal, Head head) implements Encodable {
    public SealedHead {
        MalformedException.require(
                head.attestation().equals(seal.attestation())
                        && head.history().size() == head.height()
                        && head.history().root().equals(head.state().historyRoot()),
                "the seal is of another head");
    }

    /** Checks that the parts belong together, but not the seal's signatures. */
    public static SealedHead read(Reader in) {
        Seal seal = Seal.read(in);
        return new SealedHead(
                seal,
                new Head(BlockHeader.read(in), seal.state(), seal.attestation().resultsRoot(), Frontier.read(in)));
    }

    public long height() {
        return head.height();
    }

    @Override
    public void write(Writer out) {
        out.put(seal).put(head.header()).put(head.history());
    }
}
