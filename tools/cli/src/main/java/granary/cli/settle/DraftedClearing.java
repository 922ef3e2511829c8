package granary.cli.settle;

import granary.client.keys.Note;
import granary.client.trade.Draft;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Entry;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.TransactionId;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a key log keeps of a clearing's draft, which is enough to learn later whether it has settled, or still can. The layout lasts as long as the ledger.
 *
 * @param id that of its first body. The others differ only in their time
 * @param ticket the name of its ticket, if it has a deadline
 * @param hold one of the holds that it ends, which is on {@code account} and for {@code house}. While that is active, the draft has not settled
 */
record DraftedClearing(
        TransactionId id, long closesMillis, Optional<Hash> ticket, long house, long account, HoldId hold)
        implements Encodable {
    /** Takes the hold that pays most, since a corrected file is the most likely to need that one too. No clearing settles without a hold. */
    static Optional<DraftedClearing> of(Draft draft) {
        return positionsIn(draft)
                .filter(position -> position.hold().isPresent())
                .min(Comparator.comparingLong(NetPosition::amount))
                .map(position -> new DraftedClearing(
                        draft.key().id(),
                        draft.closesMillis(),
                        Optional.ofNullable(draft.body().ticket()).map(Ticket::name),
                        houseOf(position, draft),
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
        return positionsIn(other).anyMatch(position -> position.hold().equals(Optional.of(hold)));
    }

    /** Only the house's signature makes an entry that ends a hold and names the house. Anybody can copy an id or a reference. */
    boolean isSignedByItsHouse(Entry entry) {
        return entry.kind() == Entry.Kind.CLEARING && entry.counterparty() == house && entry.heldAmount() < 0;
    }

    boolean mayRunAs(TransactionId other) {
        return id.withTime(other.timeMillis()).equals(other);
    }

    /** A note has at most 95 bytes, so the deadline is counted from the id's time, which is at most a day before it. */
    @Override
    public void write(LayoutWriter out) {
        out.put(id).i32(Math.toIntExact(closesMillis - id.timeMillis())).flag(ticket.isPresent());
        ticket.ifPresent(out::put);
        out.i64(house).i64(account).put(hold);
    }

    private static DraftedClearing read(LayoutReader in) {
        TransactionId id = TransactionId.read(in);
        return new DraftedClearing(
                id,
                id.timeMillis() + in.i32(),
                in.flag() ? Optional.of(Hash.read(in)) : Optional.empty(),
                in.i64(),
                in.i64(),
                HoldId.read(in));
    }

    private static long houseOf(NetPosition position, Draft draft) {
        return clearsIn(draft)
                .filter(clear -> clear.positions().contains(position))
                .findFirst()
                .orElseThrow()
                .house();
    }

    static Stream<Operation.Clear> clearsIn(Draft draft) {
        return draft.body().operations().stream()
                .filter(Operation.Clear.class::isInstance)
                .map(Operation.Clear.class::cast);
    }

    private static Stream<NetPosition> positionsIn(Draft draft) {
        return clearsIn(draft).flatMap(clear -> clear.positions().stream());
    }
}
