package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;

/** One step of a transaction. Any numbers are well formed here: a bad amount or account is refused, with a receipt. */
public sealed interface Operation extends Encodable {
    static Operation read(Reader in) {
        MalformedException.require(in.u8() == Transfer.TAG, "unknown operation");
        return new Transfer(in.i64(), in.i64(), in.i64());
    }

    /** Moves minor units. The key of {@code from} must be among the transaction's signers. */
    record Transfer(long from, long to, long amount) implements Operation {
        private static final int TAG = 1;

        @Override
        public void write(Writer out) {
            out.u8(TAG).i64(from).i64(to).i64(amount);
        }
    }
}
