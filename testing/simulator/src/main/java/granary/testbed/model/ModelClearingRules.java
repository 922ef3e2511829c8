package granary.testbed.model;

import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.StepAccounts;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Settling net positions from the holds that the house governs. */
record ModelClearingRules(
        boolean houseTakesUnpaid, ModelTransaction attempt, ModelSigners consent, ModelHoldRules holds) {
    /** Whether the operations only clear, through houses that have the same keys. */
    static boolean isOneOwnersDay(List<Operation> all, ModelTransaction attempt) {
        var owners = new HashSet<List<Object>>();
        for (Operation operation : all) {
            if (!(operation instanceof Operation.Clear clear)) {
                return false;
            }
            attempt.find(new RecordKey.OfAccount(clear.house()))
                    .map(house -> ((Account) house).keys())
                    .ifPresent(ring -> owners.add(List.of(ring.threshold(), Set.copyOf(ring.keys()))));
        }
        return owners.size() < 2;
    }

    void clear(Operation.Clear clear) throws ModelRefusal {
        BigInteger sum = BigInteger.ZERO;
        for (NetPosition position : clear.positions()) {
            sum = sum.add(BigInteger.valueOf(position.amount()));
        }
        ModelRefusal.unless(sum.equals(BigInteger.ZERO), Outcome.UNBALANCED);
        Account house = attempt.account(clear.house());
        ModelRefusal.unless(consent.ofAccount(house.number()), Outcome.MISSING_SIGNER);
        ModelRefusal.unlessOpen(house);
        ModelIssuerRules.checkThawed(house);
        for (NetPosition position : clear.positions()) {
            try {
                settle(position, house);
            } catch (ModelRefusal refusal) {
                throw new ModelRefusal(refusal.outcome(), position.account());
            }
        }
    }

    private void settle(NetPosition position, Account house) throws ModelRefusal {
        long amount = position.amount();
        ModelRefusal.unless(amount != 0 || position.hold().isPresent(), Outcome.BAD_AMOUNT);
        Account account = attempt.account(position.account());
        ModelRefusal.unless(account.asset().equals(house.asset()), Outcome.WRONG_ASSET);
        long setAside = position.hold().isPresent() ? end(position.hold().get(), position, house.number()) : 0;
        if (amount > 0) {
            try {
                ModelRefusal.unlessOpen(account);
                ModelIssuerRules.checkThawed(account);
                new ModelIssuerRules(attempt, consent).checkConsent(account);
                ModelMoneyRules.checkRoom(account, amount);
            } catch (ModelRefusal unpayable) {
                if (!houseTakesUnpaid) {
                    throw unpayable;
                }
                ModelMoneyRules.checkRoom(attempt.account(house.number()), amount);
                if (position.hold().isPresent()) {
                    attempt.enter(account, Entry.Kind.CLEARING, house.number(), setAside, -setAside);
                }
                attempt.enter(attempt.account(house.number()), Entry.Kind.CLEARING, account.number(), amount, 0);
                return;
            }
        } else if (amount < 0) {
            ModelIssuerRules.checkThawed(account);
            ModelRefusal.unless(amount >= -setAside, Outcome.INSUFFICIENT_FUNDS);
        }
        attempt.enter(account, Entry.Kind.CLEARING, house.number(), setAside + amount, -setAside);
    }

    /** Returns what remained of the hold. */
    private long end(HoldId id, NetPosition position, long house) throws ModelRefusal {
        Operation.PlaceHold terms = attempt.termsOf(id).orElseThrow(() -> new ModelRefusal(Outcome.UNKNOWN_HOLD));
        ModelRefusal.unless(
                StepAccounts.named(terms).equals(List.of(position.account(), house, house, house)), Outcome.WRONG_HOLD);
        Hold hold = holds.usable(id);
        Hold.State ending = position.amount() < 0 ? Hold.State.POSTED : Hold.State.RELEASED;
        attempt.put(new Hold(id, hold.bodyHash(), terms, ending, 0, attempt.timeMillis()));
        attempt.countHolds(attempt.account(terms.from()).member(), -1);
        return hold.remaining();
    }
}
