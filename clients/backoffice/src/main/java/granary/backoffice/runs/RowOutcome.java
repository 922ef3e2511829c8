package granary.backoffice.runs;

import granary.client.keys.Note;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.TransactionKey;
import java.util.Optional;

/** The final outcome of one row's transaction, as the key log has it. */
public record RowOutcome(
        Fingerprint row, Transfer transfer, TransactionKey transaction, Outcome outcome, long height, int position) {
    public boolean isSettled() {
        return outcome == Outcome.SETTLED;
    }

    /** The claim repeats the payee and the amount, so that a paid row can be named when its file no longer has it. */
    static Bytes detailOf(Transfer transfer) {
        return Bytes.wrap(
                new LayoutWriter().i64(transfer.to()).i64(transfer.amount()).toArray());
    }

    /** Returns nothing for an item that was withdrawn or cancelled. */
    static Optional<RowOutcome> in(KeyUse use) {
        if (!use.note()) {
            return Optional.of(new RowOutcome(
                    use.fingerprint(),
                    transfer(use.transaction(), new LayoutReader(use.detail().array())),
                    use.transaction(),
                    use.outcome(),
                    use.height(),
                    use.position()));
        }
        if (Note.in(use).orElseThrow() instanceof Note.Other(Bytes content)) {
            var in = new LayoutReader(content.array());
            TransactionKey old = TransactionKey.read(in);
            return Optional.of(new RowOutcome(
                    use.fingerprint(), transfer(old, in), old, Outcome.ofCode(in.u8()), in.i64(), in.i32()));
        }
        return Optional.empty();
    }

    /** Returns the note that stands for a transaction of release 0.2, which had no claim. */
    public Note asNote() {
        var out = new LayoutWriter().put(transaction).raw(detailOf(transfer).array());
        return new Note.Other(
                Bytes.wrap(out.u8(outcome.code()).i64(height).i32(position).toArray()));
    }

    private static Transfer transfer(TransactionKey transaction, LayoutReader in) {
        return new Transfer(transaction.origin(), in.i64(), in.i64());
    }
}
