package granary.execution.ledger.rules;

import granary.protocol.codec.Bytes;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.PostHold;
import granary.protocol.transaction.Operation.ReleaseHold;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.util.Objects;

/**
 * The rules for placing a hold, which sets an amount aside, and for posting, releasing and expiring it. Once a hold is
 * placed, its payer's status and keys count for nothing: a lien that a debtor's member could stop by freezing the
 * debtor would be worthless. An issuer's freeze does stop posting, or a hold placed beforehand would be a way round it.
 * No hold is released without the keys of its releaser or of its payee.
 */
public final class HoldRules {
    private HoldRules() {}

    static Outcome place(PlaceHold terms, TransactionContext context) {
        Outcome outcome = TransferRules.validate(
                context.find(terms.from()), context.find(terms.to()), terms.to(), terms.amount(), context);
        if (outcome != Outcome.SETTLED) {
            return outcome;
        }
        for (long agent : new long[] {terms.poster(), terms.releaser()}) {
            if (context.find(agent) == null) {
                return context.blame(agent, Outcome.UNKNOWN_ACCOUNT);
            }
        }
        if (hasLapsed(terms, context.ledgerMillis())) {
            return Outcome.HOLD_EXPIRED;
        }
        WorkingAccount payer = context.account(terms.from());
        MemberBook book = context.book(payer.member());
        if (!hasPlace(payer, book, context)) {
            return Outcome.REGISTER_FULL;
        }
        TransactionKey placing = context.cause().transaction();
        HoldId id = HoldId.of(placing, context.cause().step());
        context.put(new Hold(id, placing.bodyHash(), terms, Hold.State.ACTIVE, terms.amount(), 0));
        context.put(book.withHolds(book.holds() + 1));
        context.post(payer, Entry.Kind.HOLD, terms.to(), -terms.amount(), terms.amount());
        return Outcome.SETTLED;
    }

    static Outcome post(PostHold post, TransactionContext context) {
        long amount = post.amount();
        if (amount <= 0) {
            return Outcome.BAD_AMOUNT;
        }
        if (!(context.find(new RecordKey.OfHold(post.hold())) instanceof Hold hold)) {
            return Outcome.UNKNOWN_HOLD;
        }
        WorkingAccount poster = context.account(hold.terms().poster());
        Outcome outcome = validateUse(hold, poster, context.isSignedFor(poster), context);
        if (outcome != Outcome.SETTLED) {
            return outcome;
        }
        WorkingAccount payee = context.account(hold.terms().to());
        if (!AccountRules.areOpen(poster, payee)) {
            return AccountRules.whyNotOpen(context, poster, payee);
        }
        WorkingAccount payer = context.account(hold.terms().from());
        if (payer.terms().isFrozenByIssuer() || payee.terms().isFrozenByIssuer()) {
            return context.blame((payer.terms().isFrozenByIssuer() ? payer : payee).number(), Outcome.FROZEN_BY_ISSUER);
        }
        if (hold.remaining() < amount) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        if (!TransferRules.canReceive(payee, amount)) {
            return context.blame(payee.number(), Outcome.OVERFLOW);
        }
        long left = hold.remaining() - amount;
        if (left > 0) {
            context.put(RecordEdits.withRemaining(hold, left));
        } else {
            end(hold, Hold.State.POSTED, context);
        }
        context.post(payer, Entry.Kind.POST, payee.number(), 0, -amount);
        context.post(payee, Entry.Kind.POST, hold.terms().from(), amount, 0);
        return Outcome.SETTLED;
    }

    static Outcome release(ReleaseHold release, TransactionContext context) {
        if (!(context.find(new RecordKey.OfHold(release.hold())) instanceof Hold hold)) {
            return Outcome.UNKNOWN_HOLD;
        }
        WorkingAccount releaser = context.account(hold.terms().releaser());
        WorkingAccount payer = context.account(hold.terms().from());
        // The payer's member is the way past a releaser that was stopped, or that will not act. It is never enough
        // alone.
        boolean withMember = context.isSignedByMember(payer.member());
        boolean waivedByPayee =
                withMember && context.isSignedFor(context.account(hold.terms().to()));
        Outcome outcome = validateUse(hold, releaser, context.isSignedFor(releaser) || waivedByPayee, context);
        if (outcome != Outcome.SETTLED) {
            return outcome;
        }
        if (!withMember && !AccountRules.areOpen(releaser)) {
            return AccountRules.whyNotOpen(context, releaser);
        }
        end(hold, Hold.State.RELEASED, context);
        context.post(payer, Entry.Kind.RELEASE, hold.terms().to(), hold.remaining(), -hold.remaining());
        return Outcome.SETTLED;
    }

    /** Gives back what remains of an active hold whose expiry has passed. */
    public static void expire(Hold hold, long ledgerMillis, WorkingState state) {
        WorkingAccount payer = Objects.requireNonNull(state.account(hold.terms().from()));
        var placing = new TransactionKey(hold.id().origin(), hold.id().id(), hold.bodyHash());
        var cause = new Posting.Cause(placing, Entry.NO_POSITION, hold.id().step(), Bytes.EMPTY);
        var posting = new Posting(cause, Entry.Kind.EXPIRY, hold.terms().to(), hold.remaining(), -hold.remaining());
        state.put(RecordEdits.ended(hold, Hold.State.EXPIRED, ledgerMillis));
        state.post(payer, posting);
        MemberBook book = state.book(payer.member());
        state.put(book.withHolds(book.holds() - 1));
    }

    /**
     * A customer's hold for itself looks just like a lien, so nobody else may end it. Without its member's signature an
     * account therefore gets only a small share of the places, and all accounts together get half.
     */
    private static boolean hasPlace(WorkingAccount payer, MemberBook book, TransactionContext context) {
        int places = context.limitsOf(payer.member()).holds();
        if (context.isSignedByMember(payer.member())) {
            return book.holds() < places;
        }
        int share = Math.max(places / 100, TransactionBody.MAX_OPERATIONS);
        return book.holds() < places / 2 && context.activeHoldsOn(payer.number()) < share;
    }

    static void end(Hold hold, Hold.State state, TransactionContext context) {
        MemberBook book = context.book(
                Objects.requireNonNull(context.find(hold.terms().from())).member());
        context.put(book.withHolds(book.holds() - 1));
        context.put(RecordEdits.ended(hold, state, context.ledgerMillis()));
    }

    private static Outcome validateUse(Hold hold, WorkingAccount agent, boolean isSigned, TransactionContext context) {
        Outcome outcome = validateActive(hold, context);
        return outcome != Outcome.SETTLED || isSigned ? outcome : context.blame(agent.number(), Outcome.MISSING_SIGNER);
    }

    /** Expiry is limited in each block and may lag, so a hold that is still active may have lapsed. */
    static Outcome validateActive(Hold hold, TransactionContext context) {
        if (hold.state() == Hold.State.POSTED || hold.state() == Hold.State.RELEASED) {
            return Outcome.HOLD_SPENT;
        }
        return hasLapsed(hold.terms(), context.ledgerMillis()) ? Outcome.HOLD_EXPIRED : Outcome.SETTLED;
    }

    private static boolean hasLapsed(PlaceHold terms, long ledgerMillis) {
        return terms.expiresMillis() != PlaceHold.NEVER && terms.expiresMillis() < ledgerMillis;
    }
}
