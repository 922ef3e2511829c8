package granary.backoffice.runs;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.transaction.Operation;

/** The transfer, reference and memo that one row asks for. Its layout goes into payment keys, and so must never change. */
public record Payment(Operation.Transfer transfer, String reference, Bytes memo) implements Encodable {
    public long from() {
        return transfer.from();
    }

    public long to() {
        return transfer.to();
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(from()).i64(to()).i64(transfer.amount()).text(reference).sized(memo.array());
    }
}
