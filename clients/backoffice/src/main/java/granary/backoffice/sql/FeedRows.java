package granary.backoffice.sql;

import granary.protocol.state.Entry;
import granary.protocol.transaction.AssetId;
import java.util.List;

/**
 * One verified page of a feed, with what the table needs to know of each entry's account.
 *
 * @param cursor the number of the first entry
 * @param completeUntilMillis no entry of an earlier ledger time comes after these
 * @param height the height of the seal that proved the page
 * @param total how many entries the feed had when the page was proven
 */
record FeedRows(long cursor, List<Row> rows, long completeUntilMillis, long height, long total) {
    record Row(Entry entry, AssetId asset, int scale) {}

    long nextCursor() {
        return cursor + rows.size();
    }
}
