package granary.execution.archive;

import granary.execution.ledger.Head;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import org.jspecify.annotations.Nullable;

/** Where a restart begins. The finalization lets it seal that height again, should ordering be at a standstill. */
public record Checkpoint(Head head, @Nullable VoteCertificate finalization, Deltas deltas) implements Encodable {
    static Checkpoint read(Reader in) {
        return new Checkpoint(Head.read(in), in.flag() ? VoteCertificate.read(in) : null, Deltas.read(in));
    }

    @Override
    public void write(Writer out) {
        out.put(head).flag(finalization != null);
        if (finalization != null) {
            out.put(finalization);
        }
        out.put(deltas);
    }
}
