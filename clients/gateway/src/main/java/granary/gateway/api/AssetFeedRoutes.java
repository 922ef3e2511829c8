package granary.gateway.api;

import granary.client.AssetFeedPosition;
import granary.client.answer.RecordReading;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Json;
import granary.gateway.http.MemoryCosts;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.register.Asset;
import granary.protocol.statement.AssetFeedPage;
import granary.protocol.statement.EntryPlace;
import granary.protocol.transaction.AssetId;
import io.javalin.config.RoutesConfig;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP routes for an asset's feed, by pages and as a stream. */
public record AssetFeedRoutes(GatewayServices services, AssetScaleCache scales) implements RouteGroup {
    /** What a request asks for. A page's proof has the entries of all assets, so it is sent only on request. */
    private record Subject(AssetId asset, boolean withProofs) {}

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.get(
                "/v1/assets/{id}/entries",
                admission.admit(RequestClass.LISTING, this::entries, "cursor", "proofs", "floor", "wait"));
        routes.get("/v1/assets/{id}/feed", admission.admit(RequestClass.STREAMING, this::stream, "cursor", "proofs"));
    }

    private void entries(ApiCall call) throws InterruptedException {
        EntryPlace cursor = place("cursor", call.query("cursor").orElse("0"));
        Subject subject = subjectOf(call);
        AssetFeedPage page = services.reads()
                .fresh(
                        call,
                        left -> services.client().assetFeed(subject.asset, cursor, Duration.ZERO, left),
                        found -> found.seal().height());
        List<AssetFeedPage.Item> items = page.items();
        call.share().hold(MemoryCosts.ENTRY_BYTES * items.size());
        call.answer(toJson(subject, page, items, call.timeLeft()));
    }

    private void stream(ApiCall call) throws InterruptedException {
        Subject subject = subjectOf(call);
        // A stream that has begun could not say why it ends.
        ProtocolVersions.requireActive(services.epoch(), ProtocolVersions.THIRD, "an asset's feed");
        var position = new AssetFeedPosition(FeedStream.cursorOf(call, AssetFeedRoutes::place));
        new FeedStream(call, services.reads()).run(() -> {
            AssetFeedPage page = position.read(
                    services.client()::epoch,
                    cursor -> services.client()
                            .atFloor()
                            .assetFeed(subject.asset, cursor, FeedStream.WAIT_FOR_NEWS, FeedStream.PAGE_TIMEOUT)
                            .join());
            List<AssetFeedPage.Item> items = page.items();
            return new FeedStream.Page(
                    page.cursor(),
                    page.nextCursor(),
                    items.size(),
                    () -> toJson(subject, page, items, FeedStream.PAGE_TIMEOUT),
                    () -> position.moveTo(page.nextCursor()));
        });
    }

    private Subject subjectOf(ApiCall call) throws InterruptedException {
        call.grant().requireEveryAccount();
        AssetId id = call.path("id", AssetId::parse);
        boolean withProofs = call.choice("proofs", "false", "true").equals("true");
        RecordReading<Asset> reading =
                services.reads().fresh(call, left -> services.client().asset(id, left), RecordReading::height);
        return new Subject(StateRoutes.found(call, reading, "asset " + id).id(), withProofs);
    }

    private static EntryPlace place(String name, String text) {
        return MalformedException.naming(name, () -> EntryPlace.parse(text));
    }

    private ObjectNode toJson(Subject subject, AssetFeedPage page, List<AssetFeedPage.Item> items, Duration timeout) {
        int scale = scales.scaleOf(page.asset(), timeout);
        ObjectNode json = Json.object()
                .put("asset", page.asset().toString())
                .put("cursor", page.cursor().toString())
                .put("next_cursor", page.nextCursor().toString())
                .put("more", page.hasMore())
                .put("height", page.seal().height())
                .put("time", Json.time(page.seal().timeMillis()));
        ArrayNode entries = json.putArray("entries");
        items.forEach(item -> entries.add(HistoryRoutes.toJson(item.entry(), page.asset(), scale)
                .put("member", item.entry().member())
                .put("place", item.place().toString())));
        return subject.withProofs ? json.put("proof", Json.base64(page)) : json;
    }
}
