package granary.execution.ledger.rules;

import granary.execution.ledger.register.AccountTails;
import granary.execution.ledger.register.Register;
import granary.execution.ledger.register.RegisterChange;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.AccountNumbering;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Terms;
import granary.protocol.port.Parallel;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.register.ReturnedPayment;
import granary.protocol.register.TicketUse;
import granary.protocol.state.PackedEntries;
import granary.protocol.transaction.HoldId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache over the register, which holds the running block's changes. The rules read and write
 * records here, and the register is updated once, when the block ends.
 */
public final class WorkingState {
    /** A record other than an account. */
    private static final class Cell {
        private final int slot;

        /** The leaf as the last block left it, or null if the record is new. */
        private final @Nullable RegisterLeaf filed;

        /** The present record, or null if there is none. */
        private @Nullable RegisterRecord record;

        private boolean changed;

        Cell(int slot, @Nullable RegisterLeaf filed) {
            this.slot = slot;
            this.filed = filed;
            record = filed == null ? null : filed.record();
        }
    }

    /** The newest epoch that is known. */
    private Epoch newest;

    /** The epoch of the block that is running. */
    private Epoch epoch;

    private final Register register;
    private final EntryLog entries;
    private final HoldQueues holds;
    private final HoldCounts holdCounts = new HoldCounts();
    private final UsedTickets tickets = new UsedTickets();
    private final WithdrawalFilter withdrawals = new WithdrawalFilter();
    private final ReturnQueues returns = new ReturnQueues();

    private final Map<RecordKey, Cell> others = new TreeMap<>();
    private final List<Cell> changed = new ArrayList<>();

    /** For each member, how many entries its book in the register counts. */
    private final long[] filedEntries;

    private long ledgerMillis;
    private WorkingAccounts accounts;
    private AccountTails tails = new AccountTails(0);

    public WorkingState(Epoch epoch, Register register) {
        newest = epoch;
        this.epoch = epoch;
        this.register = register;
        accounts = noAccounts();
        holds = new HoldQueues(this::memberOf);
        filedEntries = new long[Math.max(Terms.MAX_MEMBERS, epoch.members().size())];
        register.forEachButAccounts(record -> {
            if (record instanceof Hold hold) {
                holds.filed(hold);
                holdCounts.filed(null, hold);
            } else if (record instanceof TicketUse use) {
                tickets.filed(use);
            } else if (record instanceof ReturnedPayment payment) {
                returns.loaded(payment);
            } else if (record instanceof MemberBook book) {
                filedEntries[book.member()] = book.entries();
            } else if (record instanceof Asset asset) {
                withdrawals.add(asset);
            }
        });
        entries = new EntryLog(filedEntries.clone());
    }

    public void enter(Epoch next) {
        newest = next;
    }

    public Epoch epoch() {
        return epoch;
    }

    public Register register() {
        return register;
    }

    public void begin(BlockHeader block) {
        epoch = newest.at(block.epoch());
        ledgerMillis = block.timeMillis();
        entries.begin(block);
        if (block.isOpening()) {
            IntStream.range(
                            epoch.at(epoch.number() - 1).members().size(),
                            epoch.members().size())
                    .forEach(admitted -> put(MemberBook.empty(admitted)));
        }
    }

    public @Nullable WorkingAccount account(long number) {
        WorkingAccount account = accounts.get(number);
        return account.exists() ? account : null;
    }

    /** Looks up the accounts that the block's transfers name, which are given in their order. It comes before any other use of an account. */
    public void expect(long[] numbers, Parallel parallel) {
        accounts = new WorkingAccounts(register, numbers, parallel);
    }

    /** Says that the next so many of the expected accounts are about to be used. */
    public void approach(int count) {
        accounts.approach(count);
    }

    /** Returns the place of an account that does not exist yet. */
    WorkingAccount unopened(long number) {
        return accounts.get(number);
    }

    /** Returns any record other than an account. */
    public @Nullable RegisterRecord get(RecordKey key) {
        return cellOf(key).record;
    }

    /** The book's count of entries is brought up to date only when the block ends. */
    MemberBook book(int member) {
        return (MemberBook) Objects.requireNonNull(get(new RecordKey.OfBook(member)));
    }

    public @Nullable Hold firstHoldExpiringBefore(long ledgerMillis) {
        HoldId due = holds.firstExpiringBefore(ledgerMillis);
        return due == null ? null : (Hold) Objects.requireNonNull(get(new RecordKey.OfHold(due)));
    }

    ReturnQueues returns() {
        return returns;
    }

    UsedTickets tickets() {
        return tickets;
    }

    WithdrawalFilter withdrawals() {
        return withdrawals;
    }

    int activeHoldsOn(long payer) {
        return holdCounts.on(payer);
    }

    /** Writes any record other than an account. */
    public void put(RegisterRecord record) {
        Cell cell = cellOf(record.key());
        if (record instanceof Hold hold) {
            holds.filed(hold);
            holdCounts.filed(cell.record, hold);
        } else if (record instanceof ReturnedPayment payment) {
            returns.filed(payment);
        } else if (record instanceof TicketUse use) {
            tickets.filed(use);
        }
        change(cell, record);
    }

    /** Changes the account's amounts, and makes an entry. */
    void post(WorkingAccount account, Posting posting) {
        entries.post(account, posting);
    }

    /** Takes back the latest change to any account, with its entry if it made one. */
    void undo(WorkingAccount.Saved before) {
        if (before.account().latestEntry() != before.latestEntry()) {
            entries.removeLast(before.account().member());
        }
        before.restore();
    }

    public int entriesInRun() {
        return entries.entriesInRun();
    }

    /** Returns the entries that have been made since the last call, for the caller to hash. */
    public EntryRun endRun() {
        return entries.endRun();
    }

    /** Returns the block's entries, once all are hashed. It may run beside {@link #endAccounts}. */
    public PackedEntries endEntries() {
        return entries.end();
    }

    /** Gives each account its new head, once all the block's entries are hashed. The register stays as it is. */
    public void endAccounts(EntryChains chains) {
        tails = new AccountTails(accounts.size());
        accounts.forEach(account -> {
            if (account.hasNewTerms()) {
                change(load(new RecordKey.OfAccount(account.number())), recordOf(account, chains));
            } else if (account.latestEntry() != EntryLog.NONE) {
                tails.add(account.slot(), account.balance(), account.held(), chains.hash(account.latestEntry()));
            }
        });
        tails.sortBySlot();
        accounts = noAccounts();
    }

    /** Writes the block's changes to the register, after {@link #endAccounts}, and returns the step that hashes them. */
    public Supplier<RegisterChange> close(Parallel parallel) {
        tickets.dropLapsed(ledgerMillis, key -> change(cellOf(key), null));
        returns.dropSurplus(epoch.capacity(), (key, record) -> change(cellOf(key), record));
        holds.dropSurplus(this::placesForEndedHolds, hold -> change(cellOf(new RecordKey.OfHold(hold)), null));
        for (int member = 0; member < epoch.members().size(); member++) {
            if (entries.nextSequence(member) != filedEntries[member]) {
                filedEntries[member] = entries.nextSequence(member);
                put(book(member).withEntries(filedEntries[member]));
            }
        }
        Supplier<RegisterChange> change = file(parallel);
        tails = new AccountTails(0);
        others.clear();
        changed.clear();
        return change;
    }

    /** An ended hold only explains a refusal, so it gives way to the records on which a rule depends. */
    private int placesForEndedHolds(int member) {
        return Math.max(
                0, epoch.capacity().limitsOf(member).holds() - tickets.ofMember(member) - returns.ofMember(member));
    }

    /** The account must exist. Most need not be read, which matters when a million holds are loaded. */
    private int memberOf(long number) {
        return number < AccountNumbering.FIRST_BLOCK
                ? epoch.memberOf(number)
                : Objects.requireNonNull(account(number)).member();
    }

    private Supplier<RegisterChange> file(Parallel parallel) {
        var replaced = new ArrayList<Register.Replacement>(changed.size());
        var removed = new ArrayList<RecordKey>();
        var added = new ArrayList<RegisterRecord>();
        for (Cell cell : changed) {
            RegisterRecord record = cell.record;
            if (record != null && cell.filed != null) {
                replaced.add(new Register.Replacement(cell.slot, new RegisterLeaf(cell.filed.next(), record)));
            } else if (record != null) {
                added.add(record);
            } else if (cell.filed != null) {
                removed.add(cell.filed.record().key());
            }
        }
        return register.write(tails, replaced, removed, added, parallel);
    }

    private static Account recordOf(WorkingAccount account, EntryChains chains) {
        Account terms = account.terms().decode();
        Hash head = account.latestEntry() == EntryLog.NONE ? terms.entries() : chains.hash(account.latestEntry());
        return RecordEdits.withAmounts(terms, account.balance(), account.held(), head);
    }

    private void change(Cell cell, @Nullable RegisterRecord record) {
        cell.record = record;
        if (!cell.changed) {
            cell.changed = true;
            changed.add(cell);
        }
    }

    private WorkingAccounts noAccounts() {
        return new WorkingAccounts(register, new long[0], Parallel.SERIAL);
    }

    private Cell cellOf(RecordKey key) {
        return others.computeIfAbsent(key, this::load);
    }

    private Cell load(RecordKey key) {
        int slot = register.slotCovering(key);
        // The leaf that covers an unknown key may be a catalogue of a thousand assets, so only its key is read.
        return new Cell(slot, register.keyAt(slot).equals(key) ? register.leaf(slot) : null);
    }
}
