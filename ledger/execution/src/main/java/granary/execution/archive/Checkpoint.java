package granary.execution.archive;

import granary.execution.ledger.history.LedgerHead;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import org.jspecify.annotations.Nullable;

/**
 * The durable state from which an executor restarts. The finalization lets it seal that height again, if ordering has
 * stalled.
 */
public record Checkpoint(LedgerHead head, @Nullable VoteCertificate finalization, CheckpointDeltas deltas)
        implements Encodable {
    static Checkpoint read(LayoutReader in) {
        return new Checkpoint(
                LedgerHead.read(in), in.flag() ? VoteCertificate.read(in) : null, CheckpointDeltas.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(head).flag(finalization != null);
        if (finalization != null) {
            out.put(finalization);
        }
        out.put(deltas);
    }
}
