package granary.execution.ledger;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.state.Account;
import granary.protocol.state.AccountRange;
import granary.protocol.state.ProvenAccounts;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Every account, under the accounts tree. They lie in pages, in the very layout that a leaf hashes, so that millions of
 * them cost no objects. The tree is brought up to date once a block, along the changed paths only.
 */
public final class Accounts {
    /** A page is the largest range that can be proven at once. */
    public static final int PAGE_SIZE = 1 << AccountRange.MAX_LEVEL;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int KEY_OFFSET = Long.BYTES + Short.BYTES;
    private static final int STATE_OFFSET = KEY_OFFSET + PublicKey.BYTES;
    private static final int ENTRY_BYTES = Hash.BYTES + 8 + 8 + 4 + Hash.BYTES + 8 + 8;

    private final int count;
    private final byte[][] pages;
    private final FlatTree tree;
    private final BitSet everChanged = new BitSet();
    private final BitSet changedInBlock = new BitSet();
    private final ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES);

    /** As {@link AccountStates}, but in the order in which the running block first changed each account. */
    private ByteBuffer overwritten = ByteBuffer.allocate(16 * AccountStates.ITEM_BYTES);

    /** The opening accounts with these changes laid over them, the later over the earlier. */
    public Accounts(OpeningAccounts opening, Iterator<AccountStates> changes) {
        count = opening.count();
        pages = new byte[Math.ceilDiv(count, PAGE_SIZE)][];
        Arrays.setAll(pages, page -> openPage(opening, page));
        changes.forEachRemaining(this::layOver);
        tree = new FlatTree(count);
        for (int number = 0; number < count; number++) {
            hashLeaf(number);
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

    public long balance(int number) {
        return (long) LONGS.get(pageOf(number), stateOffset(number));
    }

    public Account get(int number) {
        return Account.read(
                new Reader(Arrays.copyOfRange(pageOf(number), offset(number), offset(number) + Account.BYTES)));
    }

    /** False from a running block's first change until that block ends. Nothing can be proven meanwhile. */
    public boolean isCommitted() {
        return overwritten.position() == 0;
    }

    public ProvenAccounts prove(AccountRange range) {
        requireCommitted();
        int size = range.size(count);
        if (size == 0) {
            return new ProvenAccounts(range, List.of(), MerklePath.EMPTY);
        }
        int first = (int) range.first();
        List<Account> accounts =
                IntStream.range(first, first + size).mapToObj(this::get).toList();
        return new ProvenAccounts(range, accounts, tree.path(range.level(), (int) range.index()));
    }

    public PageCopy copyOfPage(int page) {
        requireCommitted();
        return new PageCopy(page, pages[page].clone(), tree.copyOfLevel(AccountRange.MAX_LEVEL));
    }

    /** The first account from that number on that is no longer as it opened, or -1. */
    public int nextEverChanged(int from) {
        return everChanged.nextSetBit(from);
    }

    /** The present states of these accounts, which come in rising order. */
    public AccountStates states(int[] numbers) {
        requireCommitted();
        var out = ByteBuffer.allocate(numbers.length * AccountStates.ITEM_BYTES);
        for (int number : numbers) {
            putState(out, number);
        }
        return new AccountStates(Bytes.wrap(out.array()));
    }

    Hash root() {
        requireCommitted();
        return tree.root();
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

    /** Changes a balance, and chains an entry that says why. */
    void post(int number, long signedAmount, BlockHeader block, int position, Hash bodyHash) {
        keepForUndo(number);
        byte[] page = pageOf(number);
        long balance = Math.addExact(balance(number), signedAmount);
        int headOffset = stateOffset(number) + Long.BYTES;
        entry.clear().put(page, headOffset, Hash.BYTES);
        entry.putLong(block.height()).putLong(block.timeMillis()).putInt(position);
        entry.putLong(bodyHash.word0())
                .putLong(bodyHash.word1())
                .putLong(bodyHash.word2())
                .putLong(bodyHash.word3());
        entry.putLong(signedAmount).putLong(balance);
        LONGS.set(page, stateOffset(number), balance);
        Domain.ENTRY.hashInto(entry.array(), 0, ENTRY_BYTES, page, headOffset);
    }

    /** Ends a block: rehashes what it changed, and returns what it overwrote. */
    Undo commit() {
        if (isCommitted()) {
            return Undo.NOTHING;
        }
        var undo = new Undo(sortedOverwritten(), Bytes.wrap(tree.copyOfLevel(AccountRange.MAX_LEVEL)));
        var changed = new int[undo.states().count()];
        Arrays.setAll(changed, undo.states()::number);
        for (int number : changed) {
            hashLeaf(number);
            everChanged.set(number);
        }
        tree.rehashAbove(changed);
        changedInBlock.clear();
        overwritten.clear();
        return undo;
    }

    /** Where in its page an account's balance lies, with the head of its entries after it. */
    static int stateOffset(int number) {
        return offset(number) + STATE_OFFSET;
    }

    private static int offset(int number) {
        return number % PAGE_SIZE * Account.BYTES;
    }

    private static byte[] openPage(OpeningAccounts opening, int page) {
        int first = page * PAGE_SIZE;
        int size = Math.min(PAGE_SIZE, opening.count() - first);
        var out = ByteBuffer.allocate(size * Account.BYTES);
        for (int number = first; number < first + size; number++) {
            int source = number * OpeningAccounts.ACCOUNT_BYTES;
            out.position(offset(number)).putLong(number);
            out.put(opening.packed().array(), source, OpeningAccounts.ACCOUNT_BYTES);
        }
        return out.array();
    }

    private void layOver(AccountStates states) {
        for (int item = 0; item < states.count(); item++) {
            int number = states.number(item);
            MalformedException.require(exists(number), "a state is of an account that does not exist");
            states.copyTo(item, pageOf(number));
            everChanged.set(number);
        }
    }

    private void keepForUndo(int number) {
        if (!changedInBlock.get(number)) {
            changedInBlock.set(number);
            if (!overwritten.hasRemaining()) {
                overwritten = ByteBuffer.allocate(2 * overwritten.capacity()).put(overwritten.flip());
            }
            putState(overwritten, number);
        }
    }

    private AccountStates sortedOverwritten() {
        var numberThenItem = new long[overwritten.position() / AccountStates.ITEM_BYTES];
        Arrays.setAll(numberThenItem, item -> (long) overwritten.getInt(item * AccountStates.ITEM_BYTES) << 32 | item);
        Arrays.sort(numberThenItem);
        var out = ByteBuffer.allocate(overwritten.position());
        for (long pair : numberThenItem) {
            out.put(overwritten.array(), (int) pair * AccountStates.ITEM_BYTES, AccountStates.ITEM_BYTES);
        }
        return new AccountStates(Bytes.wrap(out.array()));
    }

    private void putState(ByteBuffer out, int number) {
        out.putInt(number).put(pageOf(number), stateOffset(number), AccountStates.STATE_BYTES);
    }

    private void hashLeaf(int number) {
        tree.setLeaf(number, pageOf(number), offset(number), Account.BYTES);
    }

    private byte[] pageOf(int number) {
        return pages[number / PAGE_SIZE];
    }

    private void requireCommitted() {
        if (!isCommitted()) {
            throw new IllegalStateException("the accounts were asked for a state in the middle of a block");
        }
    }
}
