package granary.execution.ledger.history;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Attestation;
import granary.protocol.state.StateSummary;

/** The ledger's head after one block: all that an attestation commits to, and the frontier needed to extend history. */
public record LedgerHead(BlockHeader header, StateSummary state, Hash resultsRoot, HistoryFrontier history)
        implements Encodable {
    public static LedgerHead read(LayoutReader in) {
        return new LedgerHead(BlockHeader.read(in), StateSummary.read(in), Hash.read(in), HistoryFrontier.read(in));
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
    public void write(LayoutWriter out) {
        out.put(header).put(state).put(resultsRoot).put(history);
    }
}
