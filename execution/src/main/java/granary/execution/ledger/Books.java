package granary.execution.ledger;

import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Genesis;
import granary.protocol.register.Account;
import granary.protocol.register.Filed;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.HoldId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The table and the register as one, with all that the running block has done to them. The rules read it, and what they
 * decide is written here.
 */
final class Books {
    /** All that a block's changes came to. */
    record Closed(EntryTree entries, Register register, Accounts.Replaced replaced) {}

    private final Genesis genesis;
    private final Accounts rows;
    private final EntryLog entries;
    private final Overlay overlay;
    private final Deadlines deadlines = new Deadlines();

    /** For each member, how many entries its book on file counts. */
    private final long[] filedEntries;

    /** Reads the whole register once. */
    Books(Genesis genesis, Accounts rows, Register register) {
        this.genesis = genesis;
        this.rows = rows;
        filedEntries = new long[genesis.members().size()];
        register.records().forEach(record -> {
            if (record instanceof Hold hold) {
                deadlines.add(hold);
            } else if (record instanceof MemberBook book) {
                filedEntries[book.member()] = book.entries();
            }
        });
        entries = new EntryLog(filedEntries.clone());
        overlay = new Overlay(register, entries);
    }

    Genesis genesis() {
        return genesis;
    }

    Accounts rows() {
        return rows;
    }

    void begin(BlockHeader block) {
        entries.begin(block);
    }

    /** Its head is that of some earlier moment, and is only to be handed back. */
    @Nullable
    Account account(long number) {
        return rows.isInUse(number)
                ? rows.current((int) number)
                : (Account) overlay.get(new RecordKey.OfAccount(number));
    }

    @Nullable
    Filed get(RecordKey key) {
        return overlay.get(key);
    }

    /** Its count of entries is brought up to date only when the block ends. */
    MemberBook book(int member) {
        return overlay.get(new RecordKey.OfBook(member)) instanceof MemberBook book ? book : MemberBook.empty(member);
    }

    @Nullable
    Hold firstHoldDueBefore(long ledgerMillis) {
        HoldId due = deadlines.firstBefore(ledgerMillis);
        return due == null ? null : (Hold) Objects.requireNonNull(overlay.get(new RecordKey.OfHold(due)));
    }

    void put(Filed record) {
        if (record instanceof Hold hold) {
            if (overlay.get(hold.key()) instanceof Hold before) {
                deadlines.remove(before);
            }
            deadlines.add(hold);
        }
        overlay.put(record);
    }

    void remove(Hold hold) {
        deadlines.remove(hold);
        overlay.remove(hold);
    }

    /** From the table to the register, for good. */
    void move(Account account) {
        overlay.adopt(account, rows.retire((int) account.number()));
    }

    void post(Account after, Posting posting) {
        if (rows.isInUse(after.number())) {
            postToRow((int) after.number(), posting);
        } else {
            overlay.post(after, posting);
        }
    }

    void postToRow(int number, Posting posting) {
        rows.post(number, posting, entries);
    }

    /**
     * Between transactions: does the hashing that has piled up, so that little is left for the block's end. Returns how
     * many records that put away.
     */
    int tidy() {
        entries.chain();
        return overlay.fileIfCrowded();
    }

    Closed close() {
        for (int member = 0; member < filedEntries.length; member++) {
            if (entries.nextSequence(member) != filedEntries[member]) {
                filedEntries[member] = entries.nextSequence(member);
                MemberBook book = book(member);
                overlay.put(new MemberBook(member, filedEntries[member], book.records(), book.highestAccount()));
            }
        }
        Register register = overlay.file();
        EntryTree tree = entries.end();
        return new Closed(tree, register, rows.commit(tree));
    }
}
