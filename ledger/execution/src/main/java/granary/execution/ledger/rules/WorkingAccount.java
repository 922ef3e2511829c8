package granary.execution.ledger.rules;

import granary.execution.ledger.register.EncodedAccount;
import granary.protocol.register.Account;
import granary.protocol.transaction.AccountStatus;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An account as the running block has left it so far. Its amounts are fields, and the rest is read in place. */
public final class WorkingAccount {
    /** All that can change, so that a refused transaction can put it back. */
    record Saved(WorkingAccount account, @Nullable EncodedAccount terms, long balance, long held, int latestEntry) {
        void restore() {
            account.terms = terms;
            account.balance = balance;
            account.held = held;
            account.latestEntry = latestEntry;
        }
    }

    private final long number;
    private final int slot;

    /** The account as the last block left it, or null if it is new. */
    private final @Nullable EncodedAccount filed;

    /** The present asset, status and keys, with the head from before this block. It is null until the account is opened. */
    private @Nullable EncodedAccount terms;

    private long balance;
    private long held;
    private int latestEntry = EntryLog.NONE;

    WorkingAccount(long number, int slot, @Nullable EncodedAccount filed) {
        this.number = number;
        this.slot = slot;
        this.filed = filed;
        terms = filed;
        balance = filed == null ? 0 : filed.balance();
        held = filed == null ? 0 : filed.held();
    }

    public EncodedAccount terms() {
        return Objects.requireNonNull(terms);
    }

    long number() {
        return number;
    }

    int slot() {
        return slot;
    }

    boolean exists() {
        return terms != null;
    }

    int member() {
        return terms().member();
    }

    AccountStatus status() {
        return terms().status();
    }

    long balance() {
        return balance;
    }

    long held() {
        return held;
    }

    /** The index of its latest entry in this block, or {@link EntryLog#NONE}. */
    int latestEntry() {
        return latestEntry;
    }

    /** Whether this block has opened the account, or set its status or keys. */
    @SuppressWarnings("ReferenceEquality")
    boolean hasNewTerms() {
        return terms != filed;
    }

    Saved save() {
        return new Saved(this, terms, balance, held, latestEntry);
    }

    /** Takes everything but the amounts from the record. */
    void setTerms(Account record) {
        terms = EncodedAccount.of(record);
    }

    /** The rules exclude overdraft and overflow, so either one stops the node. */
    void apply(Posting posting, int entry) {
        balance = Math.addExact(balance, posting.amount());
        held = Math.addExact(held, posting.heldAmount());
        if (balance < 0 || held < 0 || balance + held < 0) {
            throw new IllegalStateException("account " + number + " cannot bear " + posting);
        }
        latestEntry = entry;
    }
}
