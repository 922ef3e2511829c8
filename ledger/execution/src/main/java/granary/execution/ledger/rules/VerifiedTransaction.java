package granary.execution.ledger.rules;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.References;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction whose signatures have been verified, reduced to what the rules need. The reference is in UTF-8. */
public record VerifiedTransaction(
        TransactionKey key,
        List<PublicKey> signers,
        List<Operation> operations,
        Bytes reference,
        @Nullable Claim claim,
        @Nullable Ticket ticket)
        implements Encodable {
    public static VerifiedTransaction of(Transaction transaction) {
        return new VerifiedTransaction(
                transaction.key(),
                transaction.body().signers(),
                transaction.body().operations(),
                Bytes.wrap(References.bytesOf(transaction.body().reference())),
                transaction.body().claim(),
                transaction.body().ticket());
    }

    public static VerifiedTransaction read(LayoutReader in) {
        return new VerifiedTransaction(
                TransactionKey.read(in),
                in.each(in.u8(), PublicKey::read),
                in.each(in.u8(), Operation::read),
                Bytes.wrap(in.raw(in.u8())),
                in.flag() ? Claim.read(in) : null,
                in.flag() ? Ticket.read(in) : null);
    }

    public boolean isSignedByMember(int member, Epoch epoch) {
        return epoch.hasClientKey(member)
                && signers.contains(epoch.members().get(member).clientKey());
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key).u8(signers.size()).each(signers).u8(operations.size()).each(operations);
        out.u8(reference.length()).raw(reference.array()).flag(claim != null);
        if (claim != null) {
            out.put(claim);
        }
        out.flag(ticket != null);
        if (ticket != null) {
            out.put(ticket);
        }
    }
}
