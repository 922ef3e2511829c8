package granary.execution.ledger.rules;

import granary.execution.ledger.register.EncodedAccount;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.keys.Claim;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.RefusedStep;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Operation.Issue;
import granary.protocol.transaction.Operation.IssuerControl;
import granary.protocol.transaction.Operation.OpenAccount;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.PostHold;
import granary.protocol.transaction.Operation.Redeem;
import granary.protocol.transaction.Operation.Rekey;
import granary.protocol.transaction.Operation.ReleaseHold;
import granary.protocol.transaction.Operation.SetStatus;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.StepAccounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one transaction's operations atomically. Each operation sees what the earlier ones did. Accounts are changed in
 * place, and put back if an operation is refused. Other records are written only once all operations have passed.
 */
public final class TransactionContext {
    private final WorkingState state;
    private final VerifiedTransaction transaction;
    private final int position;
    private final long ledgerMillis;

    /** What each change to an account overwrote, earliest first. */
    private final List<WorkingAccount.Saved> undo = new ArrayList<>(2);

    /** The new records other than accounts, earliest first. */
    private final List<RegisterRecord> writes = new ArrayList<>();

    /** The latest of those under each key, so that a clearing need not search them. It is made with the first. */
    private Map<RecordKey, RegisterRecord> written = Map.of();

    private int step;

    /** The account over which the step was refused, if that is not its first. */
    private @Nullable Long blamed;

    private @Nullable RefusedStep refusedStep;

    public TransactionContext(WorkingState state, VerifiedTransaction transaction, int position, long ledgerMillis) {
        this.state = state;
        this.transaction = transaction;
        this.position = position;
        this.ledgerMillis = ledgerMillis;
    }

    List<Operation> operations() {
        return transaction.operations();
    }

    /** Makes the claim's charges, and runs the operations in order. The first refusal becomes the transaction's outcome. */
    public Outcome run() {
        Claim claim = transaction.claim();
        Outcome charged = claim == null ? Outcome.SETTLED : CounterRules.charge(claim, this);
        if (charged != Outcome.SETTLED) {
            return charged;
        }
        for (; step < transaction.operations().size(); step++) {
            Outcome outcome = apply(transaction.operations().get(step));
            if (outcome != Outcome.SETTLED) {
                refusedStep = epoch().version() >= ProtocolVersions.THIRD ? locateRefusal() : null;
                undo.reversed().forEach(state::undo);
                return outcome;
            }
        }
        for (RegisterRecord record : writes) {
            state.put(record);
        }
        return Outcome.SETTLED;
    }

    /** Says which step refused the transaction, or null if none did or the version does not say. */
    public @Nullable RefusedStep refusedStep() {
        return refusedStep;
    }

    /** Returns the refusal, and notes the account that it is about. Otherwise a refusal is about its step's first account. */
    Outcome blame(long account, Outcome refusal) {
        blamed = account;
        return refusal;
    }

    private RefusedStep locateRefusal() {
        List<Long> accounts = StepAccounts.all(transaction.operations().get(step), new StepAccounts.Records() {
            @Override
            public Optional<PlaceHold> termsOf(HoldId id) {
                return find(new RecordKey.OfHold(id)) instanceof Hold hold
                        ? Optional.of(hold.terms())
                        : Optional.empty();
            }

            @Override
            public Optional<Long> issuerOf(AssetId id) {
                return find(new RecordKey.OfAsset(id)) instanceof Asset asset
                        ? Optional.of(asset.issuer())
                        : Optional.empty();
            }
        });
        int party = blamed == null ? 0 : accounts.indexOf(blamed);
        return new RefusedStep(step, accounts.isEmpty() ? RefusedStep.NOBODY : party);
    }

    private Outcome apply(Operation operation) {
        return switch (operation) {
            case Transfer transfer -> TransferRules.transfer(transfer, this);
            case Operation.Return back -> ReturnRules.giveBack(back, this);
            case DefineAsset define -> AssetRules.define(define, this);
            case Issue issue -> AssetRules.issue(issue, this);
            case Redeem redeem -> AssetRules.redeem(redeem, this);
            case OpenAccount open -> AccountRules.open(open, this);
            case SetStatus set -> AccountRules.setStatus(set, this);
            case Rekey rekey -> AccountRules.rekey(rekey, this);
            case PlaceHold place -> HoldRules.place(place, this);
            case PostHold post -> HoldRules.post(post, this);
            case ReleaseHold release -> HoldRules.release(release, this);
            case Operation.Clear clear -> ClearingRules.clear(clear, this);
            case IssuerControl control -> IssuerRules.control(control, this);
        };
    }

    Epoch epoch() {
        return state.epoch();
    }

    RecordLimits limitsOf(int member) {
        return epoch().capacity().limitsOf(member);
    }

    WithdrawalFilter withdrawals() {
        return state.withdrawals();
    }

    long ledgerMillis() {
        return ledgerMillis;
    }

    /** The operation that is being tried. */
    Posting.Cause cause() {
        return new Posting.Cause(transaction.key(), position, step, transaction.reference());
    }

    @Nullable
    WorkingAccount find(long number) {
        return state.account(number);
    }

    /** Returns an account that is known to exist. No account is ever removed. */
    WorkingAccount account(long number) {
        return Objects.requireNonNull(find(number));
    }

    /** Finds any record other than an account. */
    @Nullable
    RegisterRecord find(RecordKey key) {
        RegisterRecord record = written.get(key);
        return record != null ? record : state.get(key);
    }

    MemberBook book(int member) {
        return (MemberBook) Objects.requireNonNull(find(new RecordKey.OfBook(member)));
    }

    boolean mayHaveForgottenReturns(WorkingAccount payee, long sequence) {
        return state.returns().mayHaveForgotten(payee.number(), payee.member(), sequence);
    }

    int activeHoldsOn(long payer) {
        var latest = new TreeMap<HoldId, Hold>();
        for (RegisterRecord record : writes) {
            if (record instanceof Hold hold && hold.terms().from() == payer) {
                latest.put(hold.id(), hold);
            }
        }
        int count = state.activeHoldsOn(payer);
        for (Hold hold : latest.values()) {
            count += HoldCounts.change(state.get(hold.key()), hold);
        }
        return count;
    }

    /** Signatures are checked against an account's keys as first seen, so no operation can give itself a right. */
    @SuppressWarnings("ReferenceEquality")
    boolean isSignedFor(WorkingAccount account) {
        for (WorkingAccount.Saved saved : undo) {
            EncodedAccount first = saved.terms();
            if (saved.account() == account && first != null) {
                return first.isSatisfiedBy(transaction.signers());
            }
        }
        return account.terms().isSatisfiedBy(transaction.signers());
    }

    boolean isSignedByMember(int member) {
        return transaction.isSignedByMember(member, epoch());
    }

    /** Writes any record other than an account. */
    void put(RegisterRecord record) {
        if (writes.isEmpty()) {
            written = new TreeMap<>();
        }
        writes.add(record);
        written.put(record.key(), record);
    }

    WorkingAccount open(Account record) {
        WorkingAccount account = state.unopened(record.number());
        undo.add(account.save());
        account.setTerms(record);
        return account;
    }

    /** Changes an account's status or keys, or makes it an issuer. */
    void edit(WorkingAccount account, UnaryOperator<Account> change) {
        undo.add(account.save());
        account.setTerms(change.apply(account.terms().decode()));
    }

    /** Changes the account's amounts, and makes an entry. */
    void post(WorkingAccount account, Entry.Kind kind, long counterparty, long amount, long heldAmount) {
        post(account, new Posting(cause(), kind, counterparty, amount, heldAmount));
    }

    void post(WorkingAccount account, Posting posting) {
        undo.add(account.save());
        state.post(account, posting);
    }
}
