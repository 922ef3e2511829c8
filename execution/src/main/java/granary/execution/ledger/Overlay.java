package granary.execution.ledger;

import granary.protocol.register.Account;
import granary.protocol.register.Filed;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.register.Slot;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The register as the running block has left it so far. Records in use lie decoded in front of the trie, and each changed
 * one is filed once for many changes. The trie is immutable, so readers of the last block see nothing of this.
 *
 * <p>Members choose numbers and ids, and could make their hash codes collide. Both maps have comparable keys, with which
 * a crowded bin is a balanced tree.
 */
final class Overlay {
    /** This bounds both the memory that a block takes here, and the work that is left for its end. */
    private static final int MOST_IN_USE = 4096;

    private static final class Cell {
        private Filed record;
        private boolean changed;

        /** For an account. While there is one, the head in the record is out of date. */
        private int latestEntry = EntryLog.NONE;

        Cell(Filed record) {
            this.record = record;
        }
    }

    private final EntryLog entries;
    private final Map<Long, Cell> accounts = new LinkedHashMap<>();
    private final Map<Slot, Cell> others = new LinkedHashMap<>();
    private Register register;

    Overlay(Register register, EntryLog entries) {
        this.register = register;
        this.entries = entries;
    }

    @Nullable
    Filed get(RecordKey key) {
        Cell cell = key instanceof RecordKey.OfAccount(long number)
                ? accounts.computeIfAbsent(number, _ -> load(key))
                : others.computeIfAbsent(key.slot(), _ -> load(key));
        return cell == null ? null : cell.record;
    }

    void put(Filed record) {
        change(record);
    }

    void remove(Hold hold) {
        others.remove(hold.key().slot());
        register = register.without(hold.key());
    }

    /** Takes over an account from the table, with the index of its latest entry in this block. */
    void adopt(Account account, int latestEntry) {
        change(account).latestEntry = latestEntry;
    }

    /** Makes an entry, and keeps the account as the posting left it. */
    void post(Account after, Posting posting) {
        Cell cell = change(after);
        cell.latestEntry = entries.add(
                after.number(),
                after.member(),
                cell.latestEntry,
                after.entries(),
                posting,
                after.balance(),
                after.held());
    }

    /** Only between transactions, since one holds accounts whose heads this brings up to date. Says how many it put away. */
    int fileIfCrowded() {
        int inUse = accounts.size() + others.size();
        if (inUse < MOST_IN_USE) {
            return 0;
        }
        file();
        return inUse;
    }

    /** The register with every change in it, hashed. */
    Register file() {
        entries.chain();
        accounts.values().forEach(this::file);
        others.values().forEach(this::file);
        accounts.clear();
        others.clear();
        Objects.requireNonNull(register.root());
        return register;
    }

    private void file(Cell cell) {
        if (cell.changed) {
            register = register.with(
                    cell.latestEntry == EntryLog.NONE
                            ? cell.record
                            : Edits.withHead((Account) cell.record, entries.hash(cell.latestEntry)));
        }
    }

    private Cell change(Filed record) {
        Cell cell = record instanceof Account account
                ? accounts.computeIfAbsent(account.number(), _ -> new Cell(record))
                : others.computeIfAbsent(record.key().slot(), _ -> new Cell(record));
        cell.record = record;
        cell.changed = true;
        return cell;
    }

    private @Nullable Cell load(RecordKey key) {
        Filed record = register.get(key);
        return record == null ? null : new Cell(record);
    }
}
