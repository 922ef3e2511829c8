package granary.gateway.api;

import granary.client.answer.RecordReading;
import granary.client.file.RecordJson;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Json;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.protocol.codec.MalformedException;
import granary.protocol.list.ListPage;
import granary.protocol.list.Selection;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.AssetId;
import io.javalin.config.RoutesConfig;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP routes that list a member's accounts, an asset's holders and an account's holds, in pages that are proven complete. */
public record ListRoutes(GatewayServices services, AssetScaleCache scales) implements RouteGroup {
    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.get(
                "/v1/members/{member}/accounts",
                admission.admit(RequestClass.LISTING, this::accounts, "cursor", "limit", "floor", "wait"));
        routes.get(
                "/v1/assets/{id}/holders",
                admission.admit(RequestClass.LISTING, this::holders, "cursor", "limit", "floor", "wait"));
        routes.get(
                "/v1/accounts/{number}/holds",
                admission.admit(RequestClass.LISTING, this::holds, "side", "cursor", "limit", "floor", "wait"));
    }

    private void accounts(ApiCall call) throws InterruptedException {
        call.grant().requireEveryAccount();
        answerWithAccounts(call, new Selection.AccountsOf(services.memberNumbered(call.pathNumber("member"))));
    }

    private void holders(ApiCall call) throws InterruptedException {
        call.grant().requireEveryAccount();
        AssetId id = call.path("id", AssetId::parse);
        RecordReading<Asset> asset =
                services.reads().fresh(call, left -> services.client().asset(id, left), RecordReading::height);
        answerWithAccounts(
                call,
                new Selection.HoldersOf(
                        StateRoutes.found(call, asset, "asset " + id).id()));
    }

    private void holds(ApiCall call) throws InterruptedException {
        long number = call.pathNumber("number");
        call.grant().requireAccount(number);
        var selection = Selection.HoldsOf.onSide(number, call.choice("side", "both", "payer", "payee"));
        RecordReading<RegisterRecord> account = services.reads()
                .fresh(
                        call,
                        left -> services.client().record(new RecordKey.OfAccount(number), left),
                        RecordReading::height);
        AssetId asset = ((Account) StateRoutes.found(call, account, "account " + number)).asset();
        int scale = scales.scaleOf(asset, call.timeLeft());
        ListPage page;
        do {
            // A hold that ended during the search is proven absent by the record before it, which may be another
            // customer's.
            page = page(call, selection);
        } while (!page.leaves().leaves().stream()
                .allMatch(slot -> call.grant().mayRead(slot.leaf().record())));
        ObjectNode json = Json.object();
        ArrayNode holds = json.putArray("holds");
        page.records(Hold.class)
                .forEach(hold ->
                        RecordJson.putInto(holds.addObject().put("id", hold.id().toString()), hold, asset, scale));
        answer(call, json, page);
    }

    private void answerWithAccounts(ApiCall call, Selection selection) throws InterruptedException {
        ListPage page = page(call, selection);
        ObjectNode json = Json.object();
        ArrayNode accounts = json.putArray("accounts");
        for (Account account : page.records(Account.class)) {
            int scale = scales.scaleOf(account.asset(), call.timeLeft());
            RecordJson.putInto(accounts.addObject().put("number", account.number()), account, scale);
        }
        answer(call, json, page);
    }

    private ListPage page(ApiCall call, Selection selection) throws InterruptedException {
        RecordKey cursor = call.query("cursor")
                .map(text -> MalformedException.naming("cursor", () -> selection.cursor(text)))
                .orElseGet(selection::start);
        long limit = call.queryNumber("limit").orElse((long) ListPage.FULL);
        if (limit < 1 || limit > ListPage.FULL) {
            throw Problem.BAD_REQUEST.because("'limit' must be 1 to " + ListPage.FULL);
        }
        if (call.floor() > services.client().floor()) {
            // A search costs far more than a look-up, so it is not what is repeated until the ledger reaches the floor.
            var _ = services.reads().fresh(call, left -> services.client().book(0, left), RecordReading::height);
        }
        return services.reads()
                .fresh(
                        call,
                        left -> services.client().list(selection, cursor, (int) limit, left),
                        ListPage::floorHeight);
    }

    private static void answer(ApiCall call, ObjectNode json, ListPage page) {
        json.put("more", page.next().isPresent()).put("proven_complete", true);
        page.nextCursor().ifPresent(next -> json.put("next_cursor", next));
        call.answer(StateRoutes.putProof(json, page.seal(), page));
    }
}
