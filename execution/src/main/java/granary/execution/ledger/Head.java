package granary.execution.ledger;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Attestation;
import granary.protocol.state.StateSummary;

/** Where the ledger stands after one block: all that an attestation commits to, and enough of history to go on. */
public record Head(BlockHeader header, StateSummary state, Hash resultsRoot, Frontier history) implements Encodable {
    public static Head read(Reader in) {
        return new Head(BlockHeader.read(in), StateSummary.read(in), Hash.read(in), Frontier.read(in));
    }

    public long height() {
        return header.height();
    }

    public long timeMillis() {
        return header.timeMillis();
    }

    public Attestation attestation() {
        return new Attestation(height(), header.digest(), timeMillis(), state.root(), resultsRoot);
    }

    @Override
    public void write(Writer out) {
        out.put(header).put(state).put(resultsRoot).put(history);
    }
}
