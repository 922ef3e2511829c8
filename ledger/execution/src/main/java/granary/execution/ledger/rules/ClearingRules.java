package granary.execution.ledger.rules;

import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation.Clear;
import granary.protocol.transaction.Operation.PlaceHold;
import java.util.Optional;

/**
 * The rules for settling net positions. A clearing does only what its house could do by posting the holds to itself,
 * releasing the rest and paying the creditors, so a hold gives the house no power that its terms do not show. It ends
 * every hold that it names, so the same positions cannot settle twice, even under another id.
 */
final class ClearingRules {
    private ClearingRules() {}

    static Outcome clear(Clear clear, TransactionContext context) {
        if (clear.imbalance().signum() != 0) {
            return Outcome.UNBALANCED;
        }
        WorkingAccount house = context.find(clear.house());
        if (house == null) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        if (!context.isSignedFor(house)) {
            return Outcome.MISSING_SIGNER;
        }
        if (!AccountRules.areOpen(house)) {
            return AccountRules.whyNotOpen(context, house);
        }
        if (house.terms().isFrozenByIssuer()) {
            return Outcome.FROZEN_BY_ISSUER;
        }
        for (NetPosition position : clear.positions()) {
            Outcome outcome = settle(position, house, context);
            if (outcome != Outcome.SETTLED) {
                return context.blame(position.account(), outcome);
            }
        }
        return Outcome.SETTLED;
    }

    private static Outcome settle(NetPosition position, WorkingAccount house, TransactionContext context) {
        long amount = position.amount();
        if (amount == 0 && position.hold().isEmpty()) {
            return Outcome.BAD_AMOUNT;
        }
        WorkingAccount account = context.find(position.account());
        if (account == null) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        if (!account.terms().hasAssetOf(house.terms())) {
            return Outcome.WRONG_ASSET;
        }
        long cover = 0;
        if (position.hold().isPresent()) {
            if (!(context.find(new RecordKey.OfHold(position.hold().get())) instanceof Hold hold)) {
                return Outcome.UNKNOWN_HOLD;
            }
            PlaceHold terms = hold.terms();
            if (terms.from() != position.account() || !terms.isCoverFor(house.number())) {
                return Outcome.WRONG_HOLD;
            }
            Outcome usable = HoldRules.validateActive(hold, context);
            if (usable != Outcome.SETTLED) {
                return usable;
            }
            cover = hold.remaining();
            HoldRules.end(hold, amount < 0 ? Hold.State.POSTED : Hold.State.RELEASED, context);
        }
        if (amount > 0
                && !canBePaid(account, amount, context)
                && Clear.passesOverCreditors(
                        context.epoch().version(),
                        context.operations(),
                        number -> Optional.ofNullable(context.find(number))
                                .map(known -> known.terms().decode().keys()))) {
            return payHouseInstead(account, amount, cover, house, context);
        }
        Outcome outcome = amount > 0 ? validateCredit(account, amount, context) : validateDebt(account, amount, cover);
        if (outcome == Outcome.SETTLED) {
            context.post(account, Entry.Kind.CLEARING, house.number(), cover + amount, -cover);
        }
        return outcome;
    }

    /**
     * In a trade every debtor is a creditor in the other asset, so a refusal here would let it withdraw. The house could
     * have posted the holds to itself, so it needs no consent either.
     */
    private static Outcome payHouseInstead(
            WorkingAccount creditor, long amount, long cover, WorkingAccount house, TransactionContext context) {
        if (!TransferRules.canReceive(house, amount)) {
            return Outcome.OVERFLOW;
        }
        if (cover > 0) {
            context.post(creditor, Entry.Kind.CLEARING, house.number(), cover, -cover);
        }
        context.post(house, Entry.Kind.CLEARING, creditor.number(), amount, 0);
        return Outcome.SETTLED;
    }

    private static boolean canBePaid(WorkingAccount creditor, long amount, TransactionContext context) {
        return creditor.terms().isUnhindered()
                && !IssuerRules.isWithdrawnFromMember(creditor, context)
                && TransferRules.canReceive(creditor, amount);
    }

    private static Outcome validateCredit(WorkingAccount creditor, long amount, TransactionContext context) {
        if (!AccountRules.areOpen(creditor)) {
            return AccountRules.whyNotOpen(context, creditor);
        }
        Outcome standing = IssuerRules.validatePayee(creditor, context);
        return standing != Outcome.SETTLED || TransferRules.canReceive(creditor, amount) ? standing : Outcome.OVERFLOW;
    }

    /** As with any hold, the debtor's keys and its member's freeze count for nothing. */
    private static Outcome validateDebt(WorkingAccount debtor, long amount, long cover) {
        if (amount < 0 && debtor.terms().isFrozenByIssuer()) {
            return Outcome.FROZEN_BY_ISSUER;
        }
        return cover + amount < 0 ? Outcome.INSUFFICIENT_FUNDS : Outcome.SETTLED;
    }
}
