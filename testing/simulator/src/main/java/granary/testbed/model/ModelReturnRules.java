package granary.testbed.model;

import granary.protocol.register.RecordKey;
import granary.protocol.register.ReturnedPayment;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.PaymentId;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The rules of returns. The model forgets no entry, so it looks the payment up, and reads only the evidence's epoch. An executor that takes false
 * evidence therefore disagrees with it, and a test that spoils the evidence of a true payment cannot use it.
 */
record ModelReturnRules(ModelParameters charter, ModelState records) {
    private static final int EPOCH_OFFSET = 34;

    void giveBack(Operation.Return back, long epoch, ModelTransaction attempt, ModelMoneyRules money)
            throws ModelRefusal {
        var attested = ByteBuffer.wrap(back.evidence().attested().array());
        ModelRefusal.unless(
                attested.limit() > EPOCH_OFFSET + Long.BYTES && attested.getLong(EPOCH_OFFSET) == epoch,
                Outcome.UNPROVEN_PAYMENT);
        Entry paid = records.entriesOfAccount(back.from()).stream()
                .filter(entry ->
                        entry.sequence() == back.sequence() && entry.counterparty() == back.to() && entry.amount() > 0)
                .filter(entry -> entry.kind() == Entry.Kind.TRANSFER || entry.kind() == Entry.Kind.POST)
                .filter(entry -> back.payment().equals(PaymentId.of(entry.transaction(), entry.step())))
                .findFirst()
                .orElseThrow(() -> new ModelRefusal(Outcome.UNPROVEN_PAYMENT));
        ModelRefusal.unless(
                records.returns().stream()
                        .noneMatch(later -> later.member() == paid.member()
                                && later.sequence() > paid.sequence()
                                && (later.closesMember()
                                        || (later.closesAccount() && later.account() == paid.account()))),
                Outcome.PAYMENT_TOO_OLD);
        var before = (ReturnedPayment) attempt.find(new RecordKey.OfReturns(paid.account(), paid.sequence()))
                .orElse(new ReturnedPayment(paid.account(), paid.sequence(), paid.member(), 0, false, false));
        ModelRefusal.unless(back.amount() <= paid.amount() - before.returned(), Outcome.OVER_RETURNED);
        money.checkPayment(back.from(), back.to(), back.amount());

        attempt.put(before.plus(back.amount()));
        attempt.linkTo(back.payment());
        attempt.enter(attempt.account(back.from()), Entry.Kind.RETURN, back.to(), -back.amount(), 0);
        attempt.enter(attempt.account(back.to()), Entry.Kind.RETURN, back.from(), back.amount(), 0);
    }

    int countOf(int member) {
        return oldestFirst(payment -> payment.member() == member).size();
    }

    void forgetOldest(long height) {
        List<ReturnedPayment> touched =
                oldestFirst(payment -> !records.at(payment.key(), height - 1).equals(Optional.of(payment)));
        var closedMembers = new TreeSet<Integer>();
        oldestFirst(ReturnedPayment::closesMember).forEach(payment -> closedMembers.add(payment.member()));
        for (ReturnedPayment one : touched) {
            Predicate<ReturnedPayment> ofAccount = payment -> payment.account() == one.account();
            if (keepOnly((placesOf(one.member()) + 9) / 10, ofAccount, height)) {
                records.put(oldestFirst(ofAccount).getFirst().closingAccount(), height);
            }
        }
        for (ReturnedPayment one : touched) {
            if (keepOnly(placesOf(one.member()), payment -> payment.member() == one.member(), height)) {
                closedMembers.add(one.member());
            }
        }
        for (int member : closedMembers) {
            records.put(
                    oldestFirst(payment -> payment.member() == member)
                            .getFirst()
                            .closingMember(),
                    height);
        }
    }

    private int placesOf(int member) {
        return Math.max(1, charter.limits().get(member).holds() / 2);
    }

    /** Returns whether it removed any. */
    private boolean keepOnly(int places, Predicate<ReturnedPayment> among, long height) {
        List<ReturnedPayment> all = oldestFirst(among);
        all.reversed().stream().skip(places).forEach(payment -> records.remove(payment, height));
        return all.size() > places;
    }

    private List<ReturnedPayment> oldestFirst(Predicate<ReturnedPayment> among) {
        return records.returns().stream()
                .filter(among)
                .sorted(Comparator.comparingLong(ReturnedPayment::sequence))
                .toList();
    }
}
