package granary.client.keys;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.util.Optional;

/** What a payer has decided for good under a key, in place of a payment. Every member can read it. */
public sealed interface Note extends Encodable {
    /** Somebody asked that the key never pay. */
    record Cancelled() implements Note {}

    /** The request's deadline passed before it ran. */
    record Lapsed() implements Note {}

    /** The payer refused to send it, for a reason whose code means something to that kind of payer. */
    record Rejected(int reason) implements Note {}

    /** The key names a bulk, a file or a run of that many items, and the fingerprint is its digest. */
    record Opened(int count) implements Note {}

    /**
     * The key stands for a transaction that carried no claim, having been signed by release 0.2.
     *
     * @param outcome is empty if the transaction expired, and then the height and position are 0
     */
    record Earlier(TransactionKey transaction, Optional<Outcome> outcome, long height, int position) implements Note {}

    /** Up to 95 bytes that mean something to the kind of payer that wrote them. */
    record Other(Bytes content) implements Note {}

    /** Returns the note that used a key, or nothing if a transaction with operations did. */
    static Optional<Note> in(KeyUse use) {
        return use.note() ? Optional.of(LayoutReader.decode(use.detail().array(), Note::read)) : Optional.empty();
    }

    static Optional<Note> in(TransactionBody body) {
        return Optional.ofNullable(body.claim())
                .filter(_ -> body.isNote())
                .map(claim -> LayoutReader.decode(claim.detail().array(), Note::read));
    }

    private static Note read(LayoutReader in) {
        return switch (in.remaining() == 0 ? 0 : in.u8()) {
            case 1 -> new Cancelled();
            case 2 -> new Lapsed();
            case 3 -> new Rejected(in.i32());
            case 4 -> new Opened(in.i32());
            case 5 ->
                new Earlier(
                        TransactionKey.read(in),
                        in.flag() ? Optional.of(Outcome.ofCode(in.u8())) : Optional.empty(),
                        in.i64(),
                        in.i32());
            default -> new Other(Bytes.wrap(in.raw(in.remaining())));
        };
    }

    @Override
    default void write(LayoutWriter out) {
        switch (this) {
            case Other(Bytes content) -> out.u8(0).raw(content.array());
            case Cancelled _ -> out.u8(1);
            case Lapsed _ -> out.u8(2);
            case Rejected(int reason) -> out.u8(3).i32(reason);
            case Opened(int count) -> out.u8(4).i32(count);
            case Earlier(var transaction, var outcome, long height, int position) -> {
                out.u8(5).put(transaction).flag(outcome.isPresent());
                outcome.ifPresent(known -> out.u8(known.code()));
                out.i64(height).i32(position);
            }
        }
    }
}
