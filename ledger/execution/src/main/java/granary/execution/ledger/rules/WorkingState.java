package granary.execution.ledger.rules;

import granary.execution.ledger.history.EntryTree;
import granary.execution.ledger.register.Register;
import granary.execution.ledger.register.RegisterChange;
import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Epoch;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.HoldId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache over the register, which holds the running block's changes. The rules read and write decoded
 * records here, and the register is updated once, when the block ends.
 */
public final class WorkingState {
    /** The entries and the register change of a finished block. */
    public record Closed(EntryTree entries, RegisterChange change) {}

    private static final class Cell {
        private final int slot;

        /** The leaf as the last block left it, or null if the record is new. */
        private final @Nullable RegisterLeaf filed;

        /** The present record, or null if there is none. */
        private @Nullable RegisterRecord record;

        private boolean changed;

        /** An account's latest entry in this block. While there is one, the head in the record is out of date. */
        private int latestEntry = EntryLog.NONE;

        Cell(int slot, @Nullable RegisterLeaf filed) {
            this.slot = slot;
            this.filed = filed;
            record = filed == null ? null : filed.record();
        }
    }

    private final Epoch epoch;
    private final Register register;
    private final EntryLog entries;
    private final HoldQueues holds;
    private final HoldCounts holdCounts = new HoldCounts();

    /**
     * Members choose account numbers and could make their hash codes collide, but a crowded bin of a {@code HashMap}
     * becomes a balanced tree.
     */
    private final Map<Long, Cell> accounts = new HashMap<>();

    private final Map<RecordKey, Cell> others = new TreeMap<>();
    private final List<Cell> changed = new ArrayList<>();

    /** For each member, how many entries its book in the register counts. */
    private final long[] filedEntries;

    public WorkingState(Epoch epoch, Register register) {
        this.epoch = epoch;
        this.register = register;
        holds = new HoldQueues(epoch);
        filedEntries = new long[epoch.members().size()];
        register.forEachButAccounts(record -> {
            if (record instanceof Hold hold) {
                holds.filed(hold);
                holdCounts.filed(null, hold);
            } else if (record instanceof MemberBook book) {
                filedEntries[book.member()] = book.entries();
            }
        });
        entries = new EntryLog(filedEntries.clone());
    }

    public Epoch epoch() {
        return epoch;
    }

    public Register register() {
        return register;
    }

    public void begin(BlockHeader block) {
        entries.begin(block);
    }

    /** The returned account's head may be out of date, so callers only pass it back unchanged. */
    public @Nullable Account account(long number) {
        return (Account) cellOfAccount(number).record;
    }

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

    int activeHoldsOn(long payer) {
        return holdCounts.on(payer);
    }

    public void put(RegisterRecord record) {
        Cell cell = cellOf(record.key());
        if (record instanceof Hold hold) {
            holds.filed(hold);
            holdCounts.filed(cell.record, hold);
        }
        change(cell, record);
    }

    /** Makes an entry, and keeps the account as the posting left it. */
    void post(Account after, Posting posting) {
        Cell cell = cellOfAccount(after.number());
        change(cell, after);
        cell.latestEntry = entries.add(
                after.number(),
                after.member(),
                cell.latestEntry,
                after.entries(),
                posting,
                after.balance(),
                after.held());
    }

    /** Hashes the entries that have piled up, between transactions, so that less is left for the block's end. */
    public void chainEntries() {
        entries.chain();
    }

    public Closed close() {
        holds.dropSurplus(hold -> change(cellOf(new RecordKey.OfHold(hold)), null));
        for (int member = 0; member < filedEntries.length; member++) {
            if (entries.nextSequence(member) != filedEntries[member]) {
                filedEntries[member] = entries.nextSequence(member);
                put(book(member).withEntries(filedEntries[member]));
            }
        }
        EntryTree tree = entries.end();
        var closed = new Closed(tree, file(tree));
        accounts.clear();
        others.clear();
        changed.clear();
        return closed;
    }

    private RegisterChange file(EntryTree tree) {
        var replaced = new ArrayList<Register.Replacement>(changed.size());
        var removed = new ArrayList<RecordKey>();
        var added = new ArrayList<RegisterRecord>();
        for (Cell cell : changed) {
            RegisterRecord record = cell.record instanceof Account account && cell.latestEntry != EntryLog.NONE
                    ? RecordEdits.withHead(account, tree.hash(cell.latestEntry))
                    : cell.record;
            if (record != null && cell.filed != null) {
                replaced.add(new Register.Replacement(cell.slot, new RegisterLeaf(cell.filed.next(), record)));
            } else if (record != null) {
                added.add(record);
            } else if (cell.filed != null) {
                removed.add(cell.filed.record().key());
            }
        }
        return register.update(replaced, removed, added);
    }

    private void change(Cell cell, @Nullable RegisterRecord record) {
        cell.record = record;
        if (!cell.changed) {
            cell.changed = true;
            changed.add(cell);
        }
    }

    private Cell cellOf(RecordKey key) {
        return key instanceof RecordKey.OfAccount(long number)
                ? cellOfAccount(number)
                : others.computeIfAbsent(key, this::load);
    }

    private Cell cellOfAccount(long number) {
        return accounts.computeIfAbsent(number, _ -> load(new RecordKey.OfAccount(number)));
    }

    private Cell load(RecordKey key) {
        int slot = register.slotCovering(key);
        // The leaf that covers an unknown key may be a catalogue of a thousand assets, so only its key is read.
        return new Cell(slot, register.keyAt(slot).equals(key) ? register.leaf(slot) : null);
    }
}
