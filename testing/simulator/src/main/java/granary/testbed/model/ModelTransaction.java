package granary.testbed.model;

import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.PaymentId;
import granary.protocol.transaction.StepAccounts;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What one transaction, or the expiry of one hold, would change. None of it counts until {@link #commit}. */
final class ModelTransaction implements StepAccounts.Records {
    private final ModelState records;
    private final ModelBlockTime moment;
    private final int position;
    private final TransactionKey transaction;
    private final String reference;
    private final Map<RecordKey, RegisterRecord> changed = new LinkedHashMap<>();
    private final List<Entry> entries = new ArrayList<>();
    private int step;
    private String referenceOfStep = "";

    ModelTransaction(
            ModelState records, ModelBlockTime moment, int position, TransactionKey transaction, String reference) {
        this.records = records;
        this.moment = moment;
        this.position = position;
        this.transaction = transaction;
        this.reference = reference;
    }

    void beginStep(int next) {
        step = next;
        referenceOfStep = reference;
    }

    /** The entries of this step are those of a return. */
    void linkTo(PaymentId payment) {
        referenceOfStep = payment + (reference.isEmpty() ? "" : " ") + reference;
    }

    int step() {
        return step;
    }

    long timeMillis() {
        return moment.timeMillis();
    }

    TransactionKey transaction() {
        return transaction;
    }

    Optional<RegisterRecord> find(RecordKey key) {
        return Optional.ofNullable(changed.get(key)).or(() -> records.latest(key));
    }

    Account account(long number) throws ModelRefusal {
        return (Account) find(new RecordKey.OfAccount(number))
                .orElseThrow(() -> new ModelRefusal(Outcome.UNKNOWN_ACCOUNT, number));
    }

    @Override
    public Optional<Operation.PlaceHold> termsOf(HoldId hold) {
        return find(new RecordKey.OfHold(hold)).map(record -> ((Hold) record).terms());
    }

    @Override
    public Optional<Long> issuerOf(AssetId asset) {
        return find(new RecordKey.OfAsset(asset)).map(record -> ((Asset) record).issuer());
    }

    MemberBook book(int member) {
        return (MemberBook) find(new RecordKey.OfBook(member)).orElse(MemberBook.empty(member));
    }

    void put(RegisterRecord record) {
        changed.put(record.key(), record);
    }

    long activeHoldsOn(long payer) {
        Stream<Hold> untouched = records.holds().stream()
                .filter(hold -> hold.terms().from() == payer && !changed.containsKey(hold.key()));
        return Stream.concat(untouched, changed.values().stream())
                .filter(record -> record instanceof Hold hold
                        && hold.terms().from() == payer
                        && hold.state() == Hold.State.ACTIVE)
                .count();
    }

    void countHolds(int member, int more) {
        MemberBook book = book(member);
        put(new MemberBook(member, book.entries(), book.accounts(), book.holds() + more, book.highestAccount()));
    }

    /** Files the account with these changes, and with an entry for them. */
    void enter(Account account, Entry.Kind kind, long counterparty, long amount, long heldAmount) {
        MemberBook book = book(account.member());
        var entry = new Entry(
                account.entries(),
                account.number(),
                account.member(),
                book.entries(),
                moment.height(),
                moment.timeMillis(),
                position,
                transaction,
                step,
                kind,
                counterparty,
                amount,
                heldAmount,
                Math.addExact(account.balance(), amount),
                Math.addExact(account.held(), heldAmount),
                referenceOfStep);
        entries.add(entry);
        put(new MemberBook(book.member(), book.entries() + 1, book.accounts(), book.holds(), book.highestAccount()));
        put(new Account(
                account.number(),
                account.member(),
                account.asset(),
                account.status(),
                account.issuer(),
                account.keys(),
                entry.balance(),
                entry.held(),
                entry.hash(),
                account.issuerFlags()));
    }

    void commit() {
        changed.values().forEach(record -> records.put(record, moment.height()));
        entries.forEach(records::add);
    }
}
