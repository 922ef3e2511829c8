package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;

/** Identifies a payment by the operation that made it. The payer's and the payee's entries both show these three values. */
public record PaymentId(long origin, TransactionId id, int step) implements Encodable {
    public static PaymentId of(TransactionKey paying, int step) {
        return new PaymentId(paying.origin(), paying.id(), step);
    }

    public static PaymentId read(LayoutReader in) {
        return new PaymentId(in.i64(), TransactionId.read(in), in.u8());
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(origin).put(id).u8(step);
    }

    @Override
    public String toString() {
        return origin + "." + id + "." + step;
    }
}
