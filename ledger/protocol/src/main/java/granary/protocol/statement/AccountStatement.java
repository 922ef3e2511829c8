package granary.protocol.statement;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Entry;
import granary.protocol.transaction.AssetId;
import java.util.List;
import java.util.Optional;

/**
 * A provably complete list of everything that happened to an account in a period of ledger time. Verifying it needs
 * only the genesis file.
 *
 * @param toMillis the first moment that is not in the period
 * @param assetProof of the account's asset, which gives the scale
 * @param chain from the last entry before the period, or else the account's first, to the last in the period
 */
public record AccountStatement(
        long fromMillis, long toMillis, RecordProof accountProof, RecordProof assetProof, EntryChainPage chain)
        implements Encodable {
    /** What an account can spend, and what is held apart from that. */
    public record Position(long balance, long held) {
        static Position before(Entry entry) {
            return new Position(entry.balance() - entry.amount(), entry.held() - entry.heldAmount());
        }

        static Position after(Entry entry) {
            return new Position(entry.balance(), entry.held());
        }
    }

    public AccountStatement {
        MalformedException.require(0 <= fromMillis && fromMillis <= toMillis, "the period ends before it begins");
        AssetId asset = accountProof
                .account()
                .orElseThrow(() -> new MalformedException("there is no such account"))
                .asset();
        MalformedException.require(
                assetProof
                        .record(Asset.class)
                        .filter(found -> found.id().equals(asset))
                        .isPresent(),
                "the asset is not the account's");
    }

    public static AccountStatement read(LayoutReader in) {
        return new AccountStatement(
                in.i64(), in.i64(), RecordProof.read(in), RecordProof.read(in), EntryChainPage.read(in));
    }

    public long number() {
        return account().number();
    }

    /** Returns the account as it stood at {@link #height}, which may be long after the period. */
    public Account account() {
        return accountProof.account().orElseThrow();
    }

    /**
     * Returns the height of the seal over the account, which lies at or after the period's end unless a later entry
     * proves that end.
     */
    public long height() {
        return accountProof.seal().height();
    }

    public AssetId assetId() {
        return account().asset();
    }

    public int scale() {
        return assetProof.record(Asset.class).orElseThrow().goods().scale();
    }

    /** Returns the entries in the period, oldest first. */
    public List<Entry> entries() {
        List<Entry> all = chain.entries();
        return earlier().isPresent() ? all.subList(1, all.size()) : all;
    }

    /** The last entry before the period. */
    public Optional<Entry> earlier() {
        return chain.entries().stream().findFirst().filter(entry -> entry.timeMillis() < fromMillis);
    }

    public Position opening() {
        return entries().isEmpty() ? closing() : Position.before(entries().getFirst());
    }

    public Position closing() {
        if (!chain.entries().isEmpty()) {
            return Position.after(chain.entries().getLast());
        }
        return chain.later()
                .map(later -> Position.before(later.entry()))
                .orElseGet(() -> new Position(account().balance(), account().held()));
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(fromMillis).i64(toMillis).put(accountProof).put(assetProof).put(chain);
    }
}
