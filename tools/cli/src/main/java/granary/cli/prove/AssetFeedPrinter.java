package granary.cli.prove;

import granary.cli.terminal.CommonOptions;
import granary.client.AssetFeedPosition;
import granary.client.FeedPosition;
import granary.client.file.EntryJson;
import granary.client.trade.TradeException;
import granary.protocol.genesis.Epoch;
import granary.protocol.register.Asset;
import granary.protocol.statement.AssetFeedPage;
import granary.protocol.statement.EntryPlace;
import granary.runtime.SetupException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Prints an asset's feed for the {@code feed} command. */
final class AssetFeedPrinter {
    private final CommonOptions common;
    private final Supplier<Asset> definition;
    private final BiFunction<EntryPlace, Duration, AssetFeedPage> pages;
    private final AssetFeedPosition position;
    private final Supplier<Epoch> epoch;
    private Asset asset;
    private long assetEpoch;
    private boolean hasMore;
    private long sealedHeight;
    private long shown;

    /** @param pages gives the page at a cursor, after waiting so long at most for its first block */
    AssetFeedPrinter(
            CommonOptions common,
            Supplier<Asset> definition,
            EntryPlace cursor,
            Supplier<Epoch> epoch,
            BiFunction<EntryPlace, Duration, AssetFeedPage> pages) {
        this.common = common;
        this.definition = definition;
        assetEpoch = epoch.get().number();
        asset = definition.get();
        this.pages = pages;
        position = new AssetFeedPosition(cursor);
        this.epoch = epoch;
    }

    void catchUp(int most) {
        EntryPlace cursor = position.cursor();
        var items = new ArrayList<AssetFeedPage.Item>();
        do {
            items.addAll(read(most - items.size(), Duration.ZERO));
        } while (hasMore && items.size() < most);
        show(cursor, items);
        if (!common.json()) {
            common.printVerbatim("%s at height %d. Go on with --cursor %s.%n"
                    .formatted(hasMore ? "There may be more" : "That is all", sealedHeight, position.cursor()));
        }
    }

    void follow(long most) {
        while (shown < most && !System.out.checkError()) {
            try {
                EntryPlace cursor = position.cursor();
                List<AssetFeedPage.Item> items = read(most - shown, FeedCommand.WAIT_FOR_NEWS);
                if (!items.isEmpty()) {
                    show(cursor, items);
                }
            } catch (TradeException e) {
                common.progress("Still waiting at cursor " + position.cursor() + ": " + e.getMessage());
            }
        }
    }

    /** Reads one page, and moves the cursor past the entries that it returns. */
    private List<AssetFeedPage.Item> read(long most, Duration wait) {
        AssetFeedPage page;
        try {
            page = position.read(epoch, cursor -> pages.apply(cursor, wait));
        } catch (FeedPosition.GivenUpException e) {
            throw new SetupException(String.valueOf(e.getMessage()), e);
        }
        // A handover may rule out the seal that proved the asset's scale.
        if (page.seal().epoch() != assetEpoch) {
            asset = definition.get();
            assetEpoch = page.seal().epoch();
        }
        List<AssetFeedPage.Item> items = page.items();
        boolean isCut = items.size() > most;
        position.moveTo(isCut ? items.get((int) most).place() : page.nextCursor());
        hasMore = isCut || page.hasMore();
        sealedHeight = page.seal().height();
        return isCut ? items.subList(0, (int) most) : items;
    }

    private void show(EntryPlace cursor, List<AssetFeedPage.Item> items) {
        int scale = asset.goods().scale();
        if (common.json()) {
            ObjectNode json = JsonNodeFactory.instance
                    .objectNode()
                    .put("asset", asset.id().toString())
                    .put("cursor", cursor.toString())
                    .put("next_cursor", position.cursor().toString())
                    .put("has_more", hasMore)
                    .put("sealed_height", sealedHeight);
            // An entry's fields take many times its size, so they are made only as they are written.
            json.putPOJO(
                    "entries", items.stream().map(item -> toJson(item, scale)).iterator());
            common.print(json, "");
        } else {
            var rows = new StringBuilder(shown == 0 ? EntryRows.feedHeading("%14s".formatted("Place")) : "");
            items.forEach(item ->
                    rows.append(EntryRows.feedRow("%14s".formatted(item.place()), item.entry(), asset.id(), scale)));
            common.printVerbatim(rows.toString());
        }
        shown += items.size();
    }

    private ObjectNode toJson(AssetFeedPage.Item item, int scale) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("place", item.place().toString())
                .put("member", item.entry().member())
                .put("account", item.entry().account())
                .put("asset", asset.id().toString());
        return EntryJson.putInto(json, item.entry(), scale);
    }
}
