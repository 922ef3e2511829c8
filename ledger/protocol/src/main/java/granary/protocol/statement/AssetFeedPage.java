package granary.protocol.statement;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.list.AttestedKeys;
import granary.protocol.list.ListQuery;
import granary.protocol.list.Selection;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.PackedEntries;
import granary.protocol.state.Seal;
import granary.protocol.transaction.AssetId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One page of an asset's feed. An entry names its account but not its asset, so the page has all the ledger's entries
 * from its cursor on, and the executors' word on which of their accounts are in the asset.
 */
public record AssetFeedPage(EntrySpan span, AttestedKeys holders) implements Encodable {
    /** An entry, and its place among all the ledger's. */
    public record Item(EntryPlace place, Entry entry) {}

    public AssetFeedPage {
        MalformedException.require(
                holders.query().selection() instanceof Selection.HoldersAmong,
                "the page does not name an asset's accounts");
    }

    public static AssetFeedPage read(LayoutReader in) {
        return new AssetFeedPage(EntrySpan.read(in), AttestedKeys.read(in));
    }

    /** Returns the query that the executors must have answered, at that floor or a higher one. */
    public static ListQuery holdersQuery(AssetId asset, EntrySpan span) {
        var among = new Selection.HoldersAmong(asset, span.accounts());
        return new ListQuery(
                among,
                among.start(),
                Selection.HoldersAmong.MAX_ACCOUNTS,
                span.seal().height());
    }

    public AssetId asset() {
        return ((Selection.HoldersAmong) holders.query().selection()).asset();
    }

    /** Returns the asset's entries, in the order in which the ledger made them. There may be none, though more follow. */
    public List<Item> items() {
        Set<RecordKey> accounts = new HashSet<>(holders.answer().keys());
        var items = new ArrayList<Item>();
        for (EntrySpan.Placed placed : span.placed()) {
            PackedEntries entries = placed.slice().entries();
            long height = placed.block().height();
            int skipped = height == cursor().height() ? Math.max(0, cursor().index() - placed.firstIndex()) : 0;
            for (int i = skipped; i < entries.count(); i++) {
                if (accounts.contains(new RecordKey.OfAccount(entries.account(i)))) {
                    items.add(new Item(new EntryPlace(height, placed.firstIndex() + i), entries.get(i)));
                }
            }
        }
        return List.copyOf(items);
    }

    public List<Entry> entries() {
        return items().stream().map(Item::entry).toList();
    }

    public EntryPlace cursor() {
        return span.from();
    }

    public EntryPlace nextCursor() {
        return span.next();
    }

    /** Whether the ledger had later entries at the seal, which may or may not be the asset's. */
    public boolean hasMore() {
        return span.hasMore();
    }

    public Seal seal() {
        return span.seal();
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(span).put(holders);
    }
}
