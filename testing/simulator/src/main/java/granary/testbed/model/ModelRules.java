package granary.testbed.model;

import granary.protocol.genesis.Terms;
import granary.protocol.keys.Charge;
import granary.protocol.keys.Claim;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.RefusedStep;
import granary.protocol.state.Result;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.StepAccounts;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Runs blocks on the records: first the holds that are due, and then each transaction, wholly or not at all. */
public final class ModelRules {
    private static final int SWEPT_IN_A_BLOCK = 4096;

    private ModelParameters charter;
    private final ModelState records;
    private ModelClaimRules claims;
    private int membersWithBooks;
    private long epoch;
    private final Map<UsedId, TransactionKey> usedIds = new HashMap<>();

    private record UsedId(long origin, TransactionId id) {}

    public ModelRules(ModelParameters charter, ModelState records) {
        this.charter = charter;
        this.records = records;
        membersWithBooks = charter.members();
        claims = new ModelClaimRules(charter, records);
    }

    /** The next block opens an epoch with these terms. */
    public void amend(Terms terms) {
        epoch++;
        charter = charter.under(terms);
        claims = new ModelClaimRules(charter, records);
    }

    /** The transaction that used up this one's id, which may be itself. */
    public Optional<TransactionKey> userOfId(TransactionKey key) {
        return Optional.ofNullable(usedIds.get(new UsedId(key.origin(), key.id())));
    }

    public boolean isInWindow(TransactionId id, ModelBlockTime moment) {
        return moment.timeMillis() >= id.timeMillis() - charter.idSkewMillis()
                && moment.timeMillis() <= id.timeMillis() + charter.idWindowMillis();
    }

    /** Whether a copy of the body in this block counts, which it does if its id and any claim are both in time. */
    public boolean isTimely(TransactionBody body, ModelBlockTime moment) {
        Claim claim = body.claim();
        return isInWindow(body.id(), moment) && (claim == null || claims.isTimely(claim, moment));
    }

    /** Every block begins with this: a new member gets its book, and the holds that are due expire. */
    public void sweep(ModelBlockTime moment) {
        while (membersWithBooks < charter.members()) {
            records.put(new MemberBook(membersWithBooks++, 0, 0, 0, -1), moment.height());
        }
        records.holds().stream()
                .filter(hold -> dueMillis(hold) < moment.timeMillis())
                .sorted(Comparator.comparingLong(ModelRules::dueMillis).thenComparing(Hold::id))
                .limit(SWEPT_IN_A_BLOCK)
                .toList()
                .forEach(hold -> sweep(hold, moment));
    }

    /** Every block ends with this: lapsed tickets and the oldest returns go, and each member keeps only the holds that ended last. */
    public void forgetEndedHolds(ModelBlockTime moment) {
        var tickets = new ModelTicketRules(charter, records);
        tickets.forgetLapsed(moment);
        var returns = new ModelReturnRules(charter, records);
        returns.forgetOldest(moment.height());
        Map<Integer, List<Hold>> ended = records.holds().stream()
                .filter(hold -> hold.state() != Hold.State.ACTIVE)
                .collect(Collectors.groupingBy(hold -> ((Account) records.latest(
                                        new RecordKey.OfAccount(hold.terms().from()))
                                .orElseThrow())
                        .member()));
        ended.forEach((member, own) -> {
            long surplus = own.size()
                    + tickets.countOf(member)
                    + returns.countOf(member)
                    - charter.limits().get(member).holds();
            if (surplus > 0) {
                own.stream()
                        .sorted(Comparator.comparingLong(Hold::endedMillis).thenComparing(Hold::id))
                        .limit(surplus)
                        .forEach(hold -> records.remove(hold, moment.height()));
            }
        });
    }

    /** For a body that is timely, and has had no result before. */
    public Result run(TransactionBody body, ModelBlockTime moment, int position) {
        Claim claim = body.claim();
        if (claim == null) {
            return runOperations(body, moment, position);
        }
        try {
            claims.check(claim);
        } catch (ModelRefusal refusal) {
            return new Result(new TransactionKey(body.origin(), body.id(), body.hash()), refusal.outcome());
        }
        Result result = runOperations(body, moment, position);
        claims.use(body, claim, result.outcome(), moment, position);
        return result;
    }

    private Result runOperations(TransactionBody body, ModelBlockTime moment, int position) {
        var key = new TransactionKey(body.origin(), body.id(), body.hash());
        var consent = new ModelSigners(charter, records, body.signers());
        var attempt = new ModelTransaction(records, moment, position, key, body.reference());
        try {
            checkOrigin(body.origin(), consent);
            ModelRefusal.unless(usedIds.putIfAbsent(new UsedId(key.origin(), key.id()), key) == null, Outcome.CONFLICT);
            Ticket ticket = body.ticket();
            if (ticket != null) {
                new ModelTicketRules(charter, records)
                        .use(ticket, key, body.operations().isEmpty(), consent, moment);
            }
            Claim claim = body.claim();
            if (claim != null) {
                for (Charge charge : claim.charges()) {
                    ModelCounterRules.charge(claim.member(), charge, attempt, moment);
                }
            }
        } catch (ModelRefusal refusal) {
            return new Result(key, refusal.outcome());
        }
        for (int step = 0; step < body.operations().size(); step++) {
            Operation operation = body.operations().get(step);
            attempt.beginStep(step);
            try {
                apply(operation, body.operations(), attempt, consent);
            } catch (ModelRefusal refusal) {
                var where = new RefusedStep(step, refusal.partyAmong(StepAccounts.all(operation, attempt)));
                return new Result(key, refusal.outcome(), charter.version() >= 3 ? where : null);
            }
        }
        attempt.commit();
        return new Result(key, Outcome.SETTLED);
    }

    private void checkOrigin(long origin, ModelSigners consent) throws ModelRefusal {
        long first = 1L << 62;
        if (origin >= first && origin - first < charter.members()) {
            ModelRefusal.unless(consent.ofMember((int) (origin - first)), Outcome.WRONG_KEY);
        } else {
            ModelRefusal.unless(records.latest(new RecordKey.OfAccount(origin)).isPresent(), Outcome.UNKNOWN_ORIGIN);
            ModelRefusal.unless(consent.ofAccount(origin), Outcome.WRONG_KEY);
        }
    }

    private void apply(Operation operation, List<Operation> all, ModelTransaction attempt, ModelSigners consent)
            throws ModelRefusal {
        var money = new ModelMoneyRules(attempt, consent);
        var accounts = new ModelAccountRules(charter, attempt, consent);
        var holds = new ModelHoldRules(charter, attempt, consent);
        switch (operation) {
            case Operation.Transfer transfer -> money.transfer(transfer);
            case Operation.Return back -> new ModelReturnRules(charter, records).giveBack(back, epoch, attempt, money);
            case Operation.Issue issue -> money.issue(issue);
            case Operation.Redeem redeem -> money.redeem(redeem);
            case Operation.DefineAsset define -> accounts.define(define);
            case Operation.OpenAccount open -> accounts.open(open);
            case Operation.SetStatus set -> accounts.setStatus(set);
            case Operation.Rekey rekey -> accounts.rekey(rekey);
            case Operation.PlaceHold terms -> holds.place(terms);
            case Operation.PostHold post -> holds.post(post);
            case Operation.ReleaseHold release -> holds.release(release);
            case Operation.Clear clear ->
                new ModelClearingRules(
                                charter.version() >= 4 && ModelClearingRules.isOneOwnersDay(all, attempt),
                                attempt,
                                consent,
                                holds)
                        .clear(clear);
            case Operation.IssuerControl control ->
                new ModelIssuerRules(attempt, consent).control(control, charter.members());
        }
    }

    private void sweep(Hold hold, ModelBlockTime moment) {
        var placing = new TransactionKey(hold.id().origin(), hold.id().id(), hold.bodyHash());
        var attempt = new ModelTransaction(records, moment, Entry.NO_POSITION, placing, "");
        attempt.beginStep(hold.id().step());
        ModelHoldRules.giveBack(attempt, hold, Hold.State.EXPIRED, Entry.Kind.EXPIRY);
        attempt.commit();
    }

    private static long dueMillis(Hold hold) {
        if (hold.state() != Hold.State.ACTIVE) {
            return Long.MAX_VALUE;
        }
        long expiresMillis = hold.terms().expiresMillis();
        return expiresMillis == Operation.PlaceHold.NEVER ? Long.MAX_VALUE : expiresMillis;
    }
}
