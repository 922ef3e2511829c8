package granary.cli.settle;

import granary.client.keys.Note;
import granary.client.trade.Draft;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.TransactionId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a key log keeps of a clearing's draft, which is enough to learn later whether it has settled, or still can. The layout lasts as long as the ledger.
 *
 * @param id that of its first body. The others differ only in their time
 * @param ticket the name of its ticket, if it has a deadline
 * @param hold one of the holds that it ends, which is on {@code account}. While that is active, the draft has not settled
 */
record DraftedClearing(TransactionId id, long closesMillis, Optional<Hash> ticket, long account, HoldId hold)
        implements Encodable {
    /** Takes the hold that pays most, since a corrected file is the most likely to need that one too. No clearing settles without a hold. */
    static Optional<DraftedClearing> of(Draft draft) {
        return positionsIn(draft.body().operations())
                .filter(position -> position.hold().isPresent())
                .min(Comparator.comparingLong(NetPosition::amount))
                .map(position -> new DraftedClearing(
                        draft.key().id(),
                        draft.closesMillis(),
                        Optional.ofNullable(draft.body().ticket()).map(Ticket::name),
                        position.account(),
                        position.hold().orElseThrow()));
    }

    static Optional<DraftedClearing> in(KeyUse use) {
        return Note.in(use).orElse(null) instanceof Note.Other(Bytes content)
                ? Optional.of(LayoutReader.decode(content.array(), DraftedClearing::read))
                : Optional.empty();
    }

    Note note() {
        return new Note.Other(Bytes.wrap(encode()));
    }

    /** Whether the two end the same hold, so that at most one of them can settle. */
    boolean excludes(Draft other) {
        return positionsIn(other.body().operations())
                .anyMatch(position -> position.hold().equals(Optional.of(hold)));
    }

    boolean mayRunAs(TransactionId other) {
        return id.withTime(other.timeMillis()).equals(other);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(id).i64(closesMillis).flag(ticket.isPresent());
        ticket.ifPresent(out::put);
        out.i64(account).put(hold);
    }

    private static DraftedClearing read(LayoutReader in) {
        return new DraftedClearing(
                TransactionId.read(in),
                in.i64(),
                in.flag() ? Optional.of(Hash.read(in)) : Optional.empty(),
                in.i64(),
                HoldId.read(in));
    }

    private static Stream<NetPosition> positionsIn(List<Operation> operations) {
        return operations.stream()
                .flatMap(operation ->
                        operation instanceof Operation.Clear clear ? clear.positions().stream() : Stream.empty());
    }
}
