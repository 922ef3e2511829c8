package granary.execution.ledger;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.register.Account;
import granary.protocol.state.AccountRange;
import granary.protocol.state.AccountRow;
import granary.protocol.state.ProvenAccounts;
import granary.protocol.transaction.Operation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/**
 * The table: every founding account's row, under the accounts tree. They lie in pages, in the very layout that a leaf hashes, so that millions of
 * them cost no objects. The tree is brought up to date once a block, along the changed paths only.
 *
 * <p>A running block changes only the balances that its own rules see. Pages and tree stay as the last block left them
 * until it ends, so they can be proven, copied and stored at any moment.
 */
public final class Accounts {
    /** A page is the largest range that can be proven at once. */
    public static final int PAGE_SIZE = 1 << AccountRange.MAX_LEVEL;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int MEMBER_OFFSET = Long.BYTES;
    private static final int KEY_OFFSET = MEMBER_OFFSET + Short.BYTES;
    private static final int STATE_OFFSET = KEY_OFFSET + PublicKey.BYTES;

    /** What ending a block overwrote. */
    public record Replaced(Undo undo, EarlierNodes nodes) {}

    private final int count;
    private final byte[][] pages;
    private final FlatTree tree;
    private final BitSet everChanged = new BitSet();
    private final BitSet changedInBlock = new BitSet();

    /** With the running block's postings. */
    private final long[] balances;

    /** For each row, the index of its latest entry in the running block. */
    private final int[] latestEntries;

    /** Never read. It keeps the compiler from leaving out {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    /** The opening accounts with these changes laid over them, the later over the earlier. */
    public Accounts(OpeningAccounts opening, Iterator<AccountStates> changes) {
        count = opening.count();
        pages = new byte[Math.ceilDiv(count, PAGE_SIZE)][];
        Arrays.setAll(pages, page -> openPage(opening, page));
        changes.forEachRemaining(this::layOver);
        balances = new long[count];
        Arrays.setAll(balances, number -> (long) LONGS.get(pageOf(number), stateOffset(number)));
        latestEntries = new int[count];
        Arrays.fill(latestEntries, EntryLog.NONE);
        tree = new FlatTree(count);
        for (int page = 0; page < pages.length; page++) {
            tree.setLeaves(page * PAGE_SIZE, pages[page], AccountRow.BYTES);
        }
        tree.rehashAll();
    }

    public int count() {
        return count;
    }

    public int pages() {
        return pages.length;
    }

    public boolean exists(long number) {
        return number >= 0 && number < count;
    }

    /** Unlike all else here, it includes what the running block has done so far. */
    public long balance(int number) {
        return balances[number];
    }

    public AccountRow get(int number) {
        return AccountRow.read(new Reader(pageOf(number), offset(number), AccountRow.BYTES));
    }

    public ProvenAccounts prove(AccountRange range) {
        return proveBefore(List.of(), range);
    }

    /** The accounts as they were before the latest blocks, of which the earliest comes first. */
    public ProvenAccounts proveBefore(List<Replaced> latest, AccountRange range) {
        int size = range.size(count);
        if (size == 0) {
            return new ProvenAccounts(range, List.of(), MerklePath.EMPTY);
        }
        int first = (int) range.first();
        byte[] copy = Arrays.copyOfRange(pageOf(first), offset(first), offset(first) + size * AccountRow.BYTES);
        for (Replaced block : latest.reversed()) {
            block.undo().states().layOver(first, copy);
        }
        List<EarlierNodes> updates = latest.stream().map(Replaced::nodes).toList();
        return new ProvenAccounts(
                range, new Reader(copy).each(size, AccountRow::read), tree.pathBefore(updates, range.level(), (int)
                        range.index()));
    }

    public PageCopy copyOfPage(int page) {
        return new PageCopy(page, pages[page].clone(), tree.copyOfLevel(AccountRange.MAX_LEVEL));
    }

    /** The first account from that number on that is no longer as it opened, or -1. */
    public int nextEverChanged(int from) {
        return everChanged.nextSetBit(from);
    }

    /** The present states of these accounts, which come in rising order. */
    public AccountStates states(int[] numbers) {
        var out = ByteBuffer.allocate(numbers.length * AccountStates.ITEM_BYTES);
        for (int number : numbers) {
            putState(out, number);
        }
        return new AccountStates(Bytes.wrap(out.array()));
    }

    Hash root() {
        return tree.root();
    }

    /** Whether there is such a row, and its account has not moved to the register. */
    boolean isInUse(long number) {
        return exists(number) && balances[(int) number] != AccountRow.MOVED;
    }

    /** With the running block's balance, and the head that the last block left. */
    Account current(int number) {
        AccountRow row = get(number);
        return Account.of(new AccountRow(number, row.member(), row.key(), balances[number], row.entries()));
    }

    int member(int number) {
        return new Reader(pageOf(number), offset(number) + MEMBER_OFFSET, Short.BYTES).u16();
    }

    boolean isSignedFor(int number, List<PublicKey> signers) {
        int from = offset(number) + KEY_OFFSET;
        for (PublicKey signer : signers) {
            if (Arrays.equals(pageOf(number), from, from + PublicKey.BYTES, signer.bytes(), 0, PublicKey.BYTES)) {
                return true;
            }
        }
        return false;
    }

    /** Touches what these will need. The rules would wait for memory at each step, and this loop waits for all at once. */
    void prefetch(List<Instruction> instructions) {
        long sum = 0;
        for (Instruction instruction : instructions) {
            if (instruction.operations().getFirst() instanceof Operation.Transfer transfer
                    && exists(transfer.from())
                    && exists(transfer.to())) {
                sum += touch((int) transfer.from()) + touch((int) transfer.to());
            }
        }
        prefetched += sum;
    }

    /** Changes a balance, and makes an entry that says why. */
    void post(int number, Posting posting, EntryLog entries) {
        balances[number] = Math.addExact(balances[number], posting.amount());
        changedInBlock.set(number);
        byte[] page = pageOf(number);
        Hash head = Hash.at(page, stateOffset(number) + Long.BYTES);
        latestEntries[number] =
                entries.add(number, member(number), latestEntries[number], head, posting, balances[number], 0);
    }

    /** Marks a row as moved, and returns the index of its latest entry in the running block. */
    int retire(int number) {
        balances[number] = AccountRow.MOVED;
        changedInBlock.set(number);
        return latestEntries[number];
    }

    /** Ends a block: gives the rows that it changed their new balances and heads, and rehashes them. */
    Replaced commit(EntryTree entries) {
        if (changedInBlock.isEmpty()) {
            return new Replaced(Undo.NOTHING, EarlierNodes.NONE);
        }
        int[] changed = changedInBlock.stream().toArray();
        var undo = new Undo(states(changed), Bytes.wrap(tree.copyOfLevel(AccountRange.MAX_LEVEL)));
        for (int number : changed) {
            LONGS.set(pageOf(number), stateOffset(number), balances[number]);
            if (latestEntries[number] != EntryLog.NONE) {
                entries.hash(latestEntries[number]).copyTo(pageOf(number), stateOffset(number) + Long.BYTES);
                latestEntries[number] = EntryLog.NONE;
            }
        }
        everChanged.or(changedInBlock);
        changedInBlock.clear();
        return new Replaced(undo, tree.update(changed, this::copyLeaf, AccountRow.BYTES));
    }

    /** Where in its page an account's balance lies, with the head of its entries after it. */
    static int stateOffset(int number) {
        return offset(number) + STATE_OFFSET;
    }

    private static int offset(int number) {
        return number % PAGE_SIZE * AccountRow.BYTES;
    }

    private static byte[] openPage(OpeningAccounts opening, int page) {
        int first = page * PAGE_SIZE;
        int size = Math.min(PAGE_SIZE, opening.count() - first);
        var out = ByteBuffer.allocate(size * AccountRow.BYTES);
        for (int number = first; number < first + size; number++) {
            int source = number * OpeningAccounts.ACCOUNT_BYTES;
            out.position(offset(number)).putLong(number);
            out.put(opening.packed().array(), source, OpeningAccounts.ACCOUNT_BYTES);
        }
        return out.array();
    }

    private long touch(int number) {
        byte[] page = pageOf(number);
        int offset = offset(number);
        return balances[number]
                + latestEntries[number]
                + page[offset + MEMBER_OFFSET]
                + page[offset + STATE_OFFSET]
                + page[offset + AccountRow.BYTES - 1];
    }

    private void layOver(AccountStates states) {
        for (int item = 0; item < states.count(); item++) {
            int number = states.number(item);
            MalformedException.require(exists(number), "a state is of an account that does not exist");
            states.copyTo(item, pageOf(number), stateOffset(number));
            everChanged.set(number);
        }
    }

    private void putState(ByteBuffer out, int number) {
        out.putInt(number).put(pageOf(number), stateOffset(number), AccountStates.STATE_BYTES);
    }

    private void copyLeaf(int number, byte[] target, int targetOffset) {
        System.arraycopy(pageOf(number), offset(number), target, targetOffset, AccountRow.BYTES);
    }

    private byte[] pageOf(int number) {
        return pages[number / PAGE_SIZE];
    }
}
