package granary.protocol.statement;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.register.Account;
import granary.protocol.state.Entry;
import java.util.Optional;

/**
 * Asks for one page of an account's hash chain of entries. A statement is fetched from its end backwards, because each
 * page then proves the one before it by a hash, whoever serves it.
 *
 * @param toMillis only entries before this time are wanted
 * @param beforeSequence and only those numbered below this; {@link #AT_END} for the page that ends the period
 * @param head the hash of the newest entry wanted. At the period's end it is the account's own head, which a later entry
 *     overrides
 */
public record EntryChainQuery(long account, long fromMillis, long toMillis, long beforeSequence, Hash head)
        implements Encodable {
    public static final long AT_END = Long.MAX_VALUE;

    public EntryChainQuery {
        MalformedException.require(account >= 0, "no account has that number");
        MalformedException.require(0 <= fromMillis && fromMillis <= toMillis, "the period ends before it begins");
    }

    /** The account must have been read under a seal whose time is at least {@code toMillis - 1}. */
    public static EntryChainQuery endOf(Account account, long fromMillis, long toMillis) {
        return new EntryChainQuery(account.number(), fromMillis, toMillis, AT_END, account.entries());
    }

    public static EntryChainQuery read(LayoutReader in) {
        return new EntryChainQuery(in.i64(), in.i64(), in.i64(), in.i64(), Hash.read(in));
    }

    public boolean isAtEnd() {
        return beforeSequence == AT_END;
    }

    /** Whether nothing older than this entry is needed: it gives the opening balance, or the chain begins with it. */
    public boolean startsWith(Entry entry) {
        return entry.timeMillis() < fromMillis || entry.previous().equals(Hash.ZERO);
    }

    /** Returns the query that follows a verified page. It is empty once the statement is complete. */
    public Optional<EntryChainQuery> after(EntryChainPage page) {
        return page.entries().stream()
                .findFirst()
                .filter(oldest -> !startsWith(oldest))
                .map(oldest -> new EntryChainQuery(
                        account, fromMillis, oldest.timeMillis() + 1, oldest.sequence(), oldest.previous()));
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(account).i64(fromMillis).i64(toMillis).i64(beforeSequence).put(head);
    }
}
