package granary.testbed.model;

import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionKey;

/** Placing, posting and releasing holds. The payer's status matters only when one is placed. */
record ModelHoldRules(ModelParameters charter, ModelTransaction attempt, ModelSigners consent) {
    void place(Operation.PlaceHold terms) throws ModelRefusal {
        new ModelMoneyRules(attempt, consent).checkPayment(terms.from(), terms.to(), terms.amount());
        attempt.account(terms.poster());
        attempt.account(terms.releaser());
        ModelRefusal.unless(!hasLapsed(terms), Outcome.HOLD_EXPIRED);
        Account payer = attempt.account(terms.from());
        int limit = charter.limits().get(payer.member()).holds();
        long withThisOne = attempt.book(payer.member()).holds() + 1L;
        ModelRefusal.unless(withThisOne <= limit, Outcome.REGISTER_FULL);
        if (!consent.ofMember(payer.member())) {
            long onItsAccount = attempt.activeHoldsOn(terms.from()) + 1;
            ModelRefusal.unless(
                    2 * withThisOne <= limit && (onItsAccount <= 32 || 100 * onItsAccount <= limit),
                    Outcome.REGISTER_FULL);
        }
        attempt.countHolds(payer.member(), 1);

        TransactionKey placing = attempt.transaction();
        attempt.put(new Hold(
                HoldId.of(placing, attempt.step()), placing.bodyHash(), terms, Hold.State.ACTIVE, terms.amount(), 0));
        attempt.enter(payer, Entry.Kind.HOLD, terms.to(), -terms.amount(), terms.amount());
    }

    void post(Operation.PostHold post) throws ModelRefusal {
        ModelRefusal.unless(post.amount() > 0, Outcome.BAD_AMOUNT);
        Hold hold = usable(post.hold());
        Operation.PlaceHold terms = hold.terms();
        Account payee = attempt.account(terms.to());
        ModelRefusal.unless(consent.ofAccount(terms.poster()), Outcome.MISSING_SIGNER, terms.poster());
        ModelRefusal.unlessOpen(attempt.account(terms.poster()), payee);
        ModelIssuerRules.checkThawed(attempt.account(terms.from()), payee);
        ModelRefusal.unless(post.amount() <= hold.remaining(), Outcome.INSUFFICIENT_FUNDS);
        ModelMoneyRules.checkRoom(payee, post.amount());

        long left = hold.remaining() - post.amount();
        attempt.put(
                left == 0
                        ? new Hold(hold.id(), hold.bodyHash(), terms, Hold.State.POSTED, 0, attempt.timeMillis())
                        : new Hold(hold.id(), hold.bodyHash(), terms, Hold.State.ACTIVE, left, 0));
        attempt.countHolds(attempt.account(terms.from()).member(), left == 0 ? -1 : 0);
        attempt.enter(attempt.account(terms.from()), Entry.Kind.POST, terms.to(), 0, -post.amount());
        attempt.enter(payee, Entry.Kind.POST, terms.from(), post.amount(), 0);
    }

    void release(Operation.ReleaseHold release) throws ModelRefusal {
        Hold hold = usable(release.hold());
        Operation.PlaceHold terms = hold.terms();
        if (consent.ofMember(attempt.account(terms.from()).member())) {
            ModelRefusal.unless(
                    consent.ofAccount(terms.releaser()) || consent.ofAccount(terms.to()),
                    Outcome.MISSING_SIGNER,
                    terms.releaser());
        } else {
            ModelRefusal.unless(consent.ofAccount(terms.releaser()), Outcome.MISSING_SIGNER, terms.releaser());
            ModelRefusal.unlessOpen(attempt.account(terms.releaser()));
        }
        giveBack(attempt, hold, Hold.State.RELEASED, Entry.Kind.RELEASE);
    }

    static void giveBack(ModelTransaction attempt, Hold hold, Hold.State ending, Entry.Kind kind) {
        var payer = (Account)
                attempt.find(new RecordKey.OfAccount(hold.terms().from())).orElseThrow();
        attempt.put(new Hold(hold.id(), hold.bodyHash(), hold.terms(), ending, 0, attempt.timeMillis()));
        attempt.countHolds(payer.member(), -1);
        attempt.enter(payer, kind, hold.terms().to(), hold.remaining(), -hold.remaining());
    }

    Hold usable(HoldId id) throws ModelRefusal {
        var hold =
                (Hold) attempt.find(new RecordKey.OfHold(id)).orElseThrow(() -> new ModelRefusal(Outcome.UNKNOWN_HOLD));
        ModelRefusal.unless(
                hold.state() != Hold.State.POSTED && hold.state() != Hold.State.RELEASED, Outcome.HOLD_SPENT);
        ModelRefusal.unless(hold.state() == Hold.State.ACTIVE && !hasLapsed(hold.terms()), Outcome.HOLD_EXPIRED);
        return hold;
    }

    private boolean hasLapsed(Operation.PlaceHold terms) {
        return terms.expiresMillis() != Operation.PlaceHold.NEVER && terms.expiresMillis() < attempt.timeMillis();
    }
}
