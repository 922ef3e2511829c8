package granary.execution.ledger.register;

import granary.protocol.list.ListAnswer;
import granary.protocol.list.ListQuery;
import granary.protocol.list.Selection;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.AssetId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One search of the register for the keys of a list. No list has an index, so it reads the records in the order of
 * their keys until it has done a fixed amount of work. Its answer depends only on the query and the register, so
 * executors at one height sign the same.
 */
public final class RegisterSearch {
    /** The work of one search, in accounts read. It takes a few milliseconds of the machine's thread. */
    private static final int MAX_WORK = 65_536;

    /** Decoding a hold, or finding an account by its number, is as much work as reading this many accounts in order. */
    private static final int SCATTERED_WORK = 4;

    private final LeafStore leaves;
    private final ListQuery query;
    private final List<RecordKey> keys = new ArrayList<>();
    private @Nullable RecordKey next;
    private int work;

    RegisterSearch(LeafStore leaves, ListQuery query) {
        this.leaves = leaves;
        this.query = query;
    }

    public ListAnswer answer() {
        return new ListAnswer(keys, Optional.ofNullable(next));
    }

    /** Returns what the search cost, in accounts read. */
    public int work() {
        return work;
    }

    RegisterSearch run(KeyIndex index, AccountSlots accounts) {
        switch (query.selection()) {
            case Selection.AccountsOf(int member) -> readAccounts(index, account -> account.member() == member);
            case Selection.HoldersOf(AssetId asset) -> readAccounts(index, holderOf(asset));
            case Selection.HoldsOf holds ->
                index.visitFrom(
                        query.from(),
                        slot -> recordAt(slot) instanceof Hold hold
                                && visit(slot, holds.matches(hold), SCATTERED_WORK));
            case Selection.HoldersAmong among -> lookUp(accounts, among);
        }
        return this;
    }

    private void readAccounts(KeyIndex index, Predicate<EncodedAccount> wanted) {
        index.visitFrom(query.from(), slot -> {
            EncodedAccount account = leaves.account(slot);
            return account != null && visit(slot, wanted.test(account), 1);
        });
    }

    private void lookUp(AccountSlots accounts, Selection.HoldersAmong among) {
        Predicate<EncodedAccount> wanted = holderOf(among.asset());
        for (long number : among.accounts()) {
            int slot = accounts.find(number);
            if (slot != AccountSlots.ABSENT
                    && query.from().compareTo(new RecordKey.OfAccount(number)) <= 0
                    && !visit(slot, wanted.test(Objects.requireNonNull(leaves.account(slot))), 0)) {
                break;
            }
        }
        work = SCATTERED_WORK * among.accounts().size();
    }

    /** Returns whether the search goes on. A full list goes on to its next record, so that its last page says that it is the last. */
    private boolean visit(int slot, boolean matches, int cost) {
        if (work >= MAX_WORK || (matches && keys.size() == query.limit())) {
            next = leaves.key(slot);
            return false;
        }
        work += cost;
        if (matches) {
            keys.add(leaves.key(slot));
        }
        return true;
    }

    private RegisterRecord recordAt(int slot) {
        return RegisterLeaf.read(leaves.reader(slot)).record();
    }

    private static Predicate<EncodedAccount> holderOf(AssetId asset) {
        byte[] id = asset.encode();
        return account -> account.hasAsset(id);
    }
}
