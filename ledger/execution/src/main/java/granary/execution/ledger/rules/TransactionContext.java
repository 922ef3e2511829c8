package granary.execution.ledger.rules;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Operation.Issue;
import granary.protocol.transaction.Operation.OpenAccount;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.PostHold;
import granary.protocol.transaction.Operation.Redeem;
import granary.protocol.transaction.Operation.Rekey;
import granary.protocol.transaction.Operation.ReleaseHold;
import granary.protocol.transaction.Operation.SetStatus;
import granary.protocol.transaction.Operation.Transfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs one transaction's operations atomically, on copies of the records. Each operation sees what the earlier ones
 * did, and the working state changes only once all have passed.
 */
public final class TransactionContext {
    private final WorkingState state;
    private final VerifiedTransaction transaction;
    private final int position;
    private final long ledgerMillis;

    /** The accounts that the transaction has read, as its operations have left them. */
    private final Map<Long, Account> accounts = new HashMap<>();

    /** Signatures are checked against an account's keys as first seen, so no operation can give itself a right. */
    private final Map<Long, Keyring> firstKeys = new HashMap<>();

    private final Map<RecordKey, RegisterRecord> changed = new HashMap<>();
    private final List<Runnable> writes = new ArrayList<>();
    private int step;

    public TransactionContext(WorkingState state, VerifiedTransaction transaction, int position, long ledgerMillis) {
        this.state = state;
        this.transaction = transaction;
        this.position = position;
        this.ledgerMillis = ledgerMillis;
    }

    /** Runs the operations in order. The first refusal becomes the transaction's outcome. */
    public Outcome run() {
        for (Operation operation : transaction.operations()) {
            Outcome outcome = apply(operation);
            if (outcome != Outcome.SETTLED) {
                return outcome;
            }
            step++;
        }
        writes.forEach(Runnable::run);
        return Outcome.SETTLED;
    }

    private Outcome apply(Operation operation) {
        return switch (operation) {
            case Transfer transfer -> TransferRules.transfer(transfer, this);
            case DefineAsset define -> AssetRules.define(define, this);
            case Issue issue -> AssetRules.issue(issue, this);
            case Redeem redeem -> AssetRules.redeem(redeem, this);
            case OpenAccount open -> AccountRules.open(open, this);
            case SetStatus set -> AccountRules.setStatus(set, this);
            case Rekey rekey -> AccountRules.rekey(rekey, this);
            case PlaceHold place -> HoldRules.place(place, this);
            case PostHold post -> HoldRules.post(post, this);
            case ReleaseHold release -> HoldRules.release(release, this);
        };
    }

    Epoch epoch() {
        return state.epoch();
    }

    RecordLimits limitsOf(int member) {
        return epoch().capacity().limitsOf(member);
    }

    long ledgerMillis() {
        return ledgerMillis;
    }

    /** The operation that is being tried. */
    Posting.Cause cause() {
        return new Posting.Cause(transaction.key(), position, step, transaction.reference());
    }

    @Nullable
    Account find(long number) {
        Account account = accounts.computeIfAbsent(number, state::account);
        if (account != null) {
            firstKeys.putIfAbsent(number, account.keys());
        }
        return account;
    }

    /** Returns an account that is known to exist. No account is ever removed. */
    Account account(long number) {
        return Objects.requireNonNull(find(number));
    }

    /** Finds any record other than an account. */
    @Nullable
    RegisterRecord find(RecordKey key) {
        RegisterRecord record = changed.get(key);
        return record != null ? record : state.get(key);
    }

    MemberBook book(int member) {
        return changed.get(new RecordKey.OfBook(member)) instanceof MemberBook book ? book : state.book(member);
    }

    int activeHoldsOn(long payer) {
        int count = state.activeHoldsOn(payer);
        for (RegisterRecord record : changed.values()) {
            if (record instanceof Hold hold && hold.terms().from() == payer) {
                count += HoldCounts.change(state.get(hold.key()), hold);
            }
        }
        return count;
    }

    boolean isSignedFor(Account account) {
        return Objects.requireNonNull(firstKeys.get(account.number())).isSatisfiedBy(transaction.signers());
    }

    boolean isSignedByMember(int member) {
        return transaction.isSignedByMember(member, epoch());
    }

    void put(RegisterRecord record) {
        if (record instanceof Account account) {
            accounts.put(account.number(), account);
        } else {
            changed.put(record.key(), record);
        }
        writes.add(() -> state.put(record));
    }

    /** Makes an entry. The account takes on the given status and keys, and the given changes in its amounts. */
    void post(Account account, Entry.Kind kind, long counterparty, long amount, long heldAmount) {
        var posting = new Posting(cause(), kind, counterparty, amount, heldAmount);
        Account after = RecordEdits.after(account, posting);
        accounts.put(after.number(), after);
        firstKeys.putIfAbsent(after.number(), after.keys());
        writes.add(() -> state.post(after, posting));
    }
}
