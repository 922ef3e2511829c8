package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.PaymentId;
import granary.protocol.transaction.References;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * One line of an account's statement: a debit, a credit, a hold, or a change of status or keys, with the balance after
 * it. Entries are authenticated in three ways: each holds the hash of its account's previous one, which proves a
 * statement complete; each is numbered among its member's, which proves a feed complete; and each is a leaf under its
 * block's record, which proves it alone.
 *
 * @param previous zero for an account's first
 * @param sequence its place among all the entries of the account's member, from 0
 * @param position of the transaction's result in the block, or {@link #NO_POSITION} when a hold expired
 * @param step which of the transaction's operations made it. An expiry names the operation that placed the hold
 * @param counterparty the other account of a transfer or hold, the house of a clearing, the issuer's for what the issuer did, or {@link #NOBODY}
 * @param amount the change in what the account can spend, which is then {@code balance}
 * @param heldAmount the change in what is held, which is then {@code held}
 * @param reference that of the transaction, in a return after the payment's name. An expiry has none, because no transaction runs to make it
 */
public record Entry(
        Hash previous,
        long account,
        int member,
        long sequence,
        long height,
        long timeMillis,
        int position,
        TransactionKey transaction,
        int step,
        Kind kind,
        long counterparty,
        long amount,
        long heldAmount,
        long balance,
        long held,
        String reference)
        implements Encodable {
    /** The size of an entry with an empty reference, whose length is the last of these bytes. */
    public static final int MIN_BYTES = 169;

    public static final int MAX_BYTES = MIN_BYTES + References.MAX_BYTES;
    public static final int NO_POSITION = -1;
    public static final long NOBODY = -1;

    /** A transfer and the posting of a hold make two entries, first the payer's and then the payee's. The rest make one. */
    public enum Kind {
        TRANSFER(0),
        ISSUE(1),
        REDEEM(2),
        HOLD(3),
        POST(4),
        RELEASE(5),
        EXPIRY(6),
        OPEN(7),
        FREEZE(8),
        THAW(9),
        CLOSE(10),
        REKEY(11),
        ISSUER_FREEZE(12),
        ISSUER_THAW(13),
        CONSENT_WITHDRAWN(14),
        CONSENT_GIVEN(15),
        RETURN(16),
        CLEARING(17);

        private static final List<Kind> BY_CODE = List.of(values());

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        public static Kind read(LayoutReader in) {
            int code = in.u8();
            MalformedException.require(code < BY_CODE.size(), "unknown kind of entry");
            return BY_CODE.get(code);
        }

        public int code() {
            return code;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    public Entry {
        References.require(reference);
    }

    public static Entry read(LayoutReader in) {
        return new Entry(
                Hash.read(in),
                in.i64(),
                in.u16(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i32(),
                TransactionKey.read(in),
                in.u8(),
                Kind.read(in),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                References.read(in));
    }

    /** Whether this is the payee's side of a transfer, or of the posting of a hold. Nothing else can be returned. */
    public boolean isPaymentReceived() {
        return amount > 0 && (kind == Kind.TRANSFER || kind == Kind.POST);
    }

    /** The payment that this entry returns. The ledger itself has put that name at the start of the reference. */
    public Optional<PaymentId> returned() {
        if (kind != Kind.RETURN) {
            return Optional.empty();
        }
        HoldId name = HoldId.parse(reference.split(" ", 2)[0]);
        return Optional.of(new PaymentId(name.origin(), name.id(), name.step()));
    }

    /** The account's new head, and also this entry's leaf in its block's tree. */
    public Hash hash() {
        return HashDomain.ENTRY.hash(this);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(previous)
                .i64(account)
                .u16(member)
                .i64(sequence)
                .i64(height)
                .i64(timeMillis)
                .i32(position);
        out.put(transaction).u8(step).u8(kind.code()).i64(counterparty);
        out.i64(amount).i64(heldAmount).i64(balance).i64(held);
        References.write(out, reference);
    }
}
