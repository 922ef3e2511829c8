package granary.protocol.transaction;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.keys.Claim;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The content of a transaction, without its signatures. Its hash names the transaction, however it comes to be signed.
 *
 * @param networkTag the first four bytes of the network's hash. The signature binds the whole hash; the tag only lets a
 *     node tell a transaction for another network from a forged one
 * @param origin the account or member whose ids this transaction draws on, and which must sign: see {@link Origins}
 * @param reference what every entry of this transaction carries to its account's feed and statement: see {@link References}
 * @param memo any bytes. They are signed and stored with the transaction, and go no further
 * @param claim a member's claim on payment keys, which is written as one more operation after the others
 * @param ticket what this body shares with others of which only one may run. It is written in the claim's place
 */
public record TransactionBody(
        int networkTag,
        TransactionId id,
        long origin,
        List<PublicKey> signers,
        List<Operation> operations,
        String reference,
        Bytes memo,
        @Nullable Claim claim,
        @Nullable Ticket ticket)
        implements Encodable {
    public static final int MAX_SIGNERS = 16;
    public static final int MAX_OPERATIONS = 32;

    public TransactionBody {
        signers = List.copyOf(signers);
        operations = List.copyOf(operations);
        MalformedException.require(
                !signers.isEmpty() && signers.size() <= MAX_SIGNERS, "a transaction has 1 to 16 signers");
        MalformedException.require(
                signers.size() == 1 || Set.copyOf(signers).size() == signers.size(), "a signer is named twice");
        MalformedException.require(
                (claim != null || ticket != null || !operations.isEmpty()) && operations.size() <= MAX_OPERATIONS,
                "a transaction has 1 to 32 operations");
        MalformedException.require(
                claim == null || !operations.isEmpty() || origin == Origins.ofMember(claim.member()),
                "a note's origin is the member that claims");
        MalformedException.require(claim == null || ticket == null, "a transaction has a claim or a ticket, not both");
        References.require(reference);
        int positions = positionsIn(operations);
        MalformedException.require(
                positions <= NetPosition.MAX_IN_TRANSACTION, "a transaction has at most 1,000 positions");
        // Together they could be more work than any batch may hold.
        MalformedException.require(
                positions == 0 || operations.stream().noneMatch(Operation.Return.class::isInstance),
                "a transaction has clearings or returns, not both");
        for (int step = 0; step < operations.size(); step++) {
            MalformedException.require(
                    !(operations.get(step) instanceof Operation.Return)
                            || References.bytesOf(reference).length <= Operation.Return.MAX_REFERENCE_BYTES,
                    "a return's reference has at most 80 bytes");
        }
    }

    /** Creates a body with no ticket. */
    public TransactionBody(
            int networkTag,
            TransactionId id,
            long origin,
            List<PublicKey> signers,
            List<Operation> operations,
            String reference,
            Bytes memo,
            @Nullable Claim claim) {
        this(networkTag, id, origin, signers, operations, reference, memo, claim, null);
    }

    /** Creates a body with no claim. */
    public TransactionBody(
            int networkTag,
            TransactionId id,
            long origin,
            List<PublicKey> signers,
            List<Operation> operations,
            String reference,
            Bytes memo) {
        this(networkTag, id, origin, signers, operations, reference, memo, null);
    }

    /** Creates a body with no reference. */
    public TransactionBody(
            int networkTag,
            TransactionId id,
            long origin,
            List<PublicKey> signers,
            List<Operation> operations,
            Bytes memo) {
        this(networkTag, id, origin, signers, operations, "", memo);
    }

    public static TransactionBody transfer(
            Epoch epoch, TransactionId id, PublicKey payer, Operation.Transfer transfer, Bytes memo) {
        return new TransactionBody(networkTag(epoch), id, transfer.from(), List.of(payer), List.of(transfer), memo);
    }

    /** Creates a note: a body that only uses the claim's keys. The member's key is its signer. */
    public static TransactionBody note(Epoch epoch, TransactionId id, Claim claim) {
        long origin = Origins.ofMember(claim.member());
        return new TransactionBody(
                networkTag(epoch), id, origin, List.of(claim.memberKey()), List.of(), "", Bytes.EMPTY, claim);
    }

    public static int networkTag(Epoch epoch) {
        return (int) (epoch.network().word0() >>> 32);
    }

    public static TransactionBody read(LayoutReader in) {
        int networkTag = in.i32();
        TransactionId id = TransactionId.read(in);
        long origin = in.i64();
        List<PublicKey> signers = in.each(in.u8(), PublicKey::read);
        int count = in.u8();
        MalformedException.require(count > 0, "a transaction has 1 to 32 operations");
        List<Operation> operations = in.each(count - 1, Operation::read);
        Claim claim = in.peek() == Claim.TAG ? Claim.read(in) : null;
        Ticket ticket = claim == null && in.peek() == Ticket.TAG ? Ticket.read(in) : null;
        if (claim == null && ticket == null) {
            operations = with(operations, Operation.read(in));
        }
        return new TransactionBody(
                networkTag,
                id,
                origin,
                signers,
                operations,
                References.read(in),
                Bytes.wrap(in.raw(in.u16())),
                claim,
                ticket);
    }

    /** Counts the positions of all the clearings among these operations. */
    public static int positionsIn(List<Operation> operations) {
        int positions = 0;
        for (int step = 0; step < operations.size(); step++) {
            if (operations.get(step) instanceof Operation.Clear clear) {
                positions += clear.positions().size();
            }
        }
        return positions;
    }

    /** The most bytes that this body may have together with its signatures. */
    public int maxSignedBytes() {
        return Transaction.MAX_BYTES + positionsIn(operations) * NetPosition.MAX_BYTES;
    }

    /** Whether this body has a claim and nothing else. */
    public boolean isNote() {
        return claim != null && operations.isEmpty();
    }

    /**
     * The first version of the protocol that has all that this body uses. In an epoch of an earlier one the body is malformed, as it was to the
     * releases that could not parse it, so no rule ever meets it there.
     */
    public int version() {
        boolean isThird = ticket != null || (claim != null && !claim.charges().isEmpty());
        int version = isThird ? ProtocolVersions.THIRD : ProtocolVersions.FIRST;
        for (int step = 0; step < operations.size(); step++) {
            version = Math.max(version, operations.get(step).version());
        }
        return version;
    }

    public TransactionBody withClaim(Claim other) {
        return new TransactionBody(networkTag, id, origin, signers, operations, reference, memo, other, ticket);
    }

    public TransactionBody withTicket(@Nullable Ticket other) {
        return new TransactionBody(networkTag, id, origin, signers, operations, reference, memo, claim, other);
    }

    public TransactionBody withId(TransactionId other) {
        return new TransactionBody(networkTag, other, origin, signers, operations, reference, memo, claim, ticket);
    }

    public TransactionBody withReference(String other) {
        return new TransactionBody(networkTag, id, origin, signers, operations, other, memo, claim, ticket);
    }

    public TransactionBody withMemo(Bytes other) {
        return new TransactionBody(networkTag, id, origin, signers, operations, reference, other, claim, ticket);
    }

    /** The hash is also this body's leaf in the tree that a signer signs. */
    public Hash hash() {
        return HashDomain.LEAF.hash(this);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(networkTag).put(id).i64(origin);
        out.u8(signers.size()).each(signers);
        out.u8(operations.size() + (claim == null && ticket == null ? 0 : 1)).each(operations);
        if (claim != null) {
            out.put(claim);
        } else if (ticket != null) {
            out.put(ticket);
        }
        References.write(out, reference);
        out.u16(memo.length()).raw(memo.array());
    }

    private static List<Operation> with(List<Operation> earlier, Operation last) {
        if (earlier.isEmpty()) {
            return List.of(last);
        }
        var all = new ArrayList<>(earlier);
        all.add(last);
        return all;
    }
}
