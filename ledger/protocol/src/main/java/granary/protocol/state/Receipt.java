package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.transaction.TransactionKey;

/**
 * A Merkle proof of one transaction's result under a seal, which anybody can verify with the genesis file alone. The
 * seal is of the result's block, or of any later one.
 */
public record Receipt(ProvenResult proven, ProvenBlock block, Seal seal) implements Encodable {
    public static Receipt read(LayoutReader in) {
        return new Receipt(ProvenResult.read(in), ProvenBlock.read(in), Seal.read(in));
    }

    public TransactionKey key() {
        return proven.result().key();
    }

    public Outcome outcome() {
        return proven.result().outcome();
    }

    public long height() {
        return block.record().height();
    }

    public int position() {
        return proven.position();
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(proven).put(block).put(seal);
    }
}
