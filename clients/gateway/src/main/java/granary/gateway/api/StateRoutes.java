package granary.gateway.api;

import granary.client.answer.AccountReading;
import granary.client.answer.RecordReading;
import granary.client.file.ConsentFields;
import granary.client.file.OperationFields;
import granary.client.file.RecordJson;
import granary.client.trade.Amounts;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Json;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.protocol.codec.Encodable;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.Hold;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Seal;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import io.javalin.config.RoutesConfig;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP routes that read the current state of accounts, assets, holds and members, with Merkle proofs. */
public record StateRoutes(GatewayServices services, AssetScaleCache scales) implements RouteGroup {
    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.get("/v1/accounts/{number}", admission.admit(RequestClass.READING, this::account, "floor", "wait"));
        routes.get("/v1/assets", admission.admit(RequestClass.LISTING, this::assets, "member", "floor", "wait"));
        routes.get("/v1/assets/{id}", admission.admit(RequestClass.READING, this::asset, "floor", "wait"));
        routes.get("/v1/holds/{id}", admission.admit(RequestClass.READING, this::hold, "floor", "wait"));
        routes.get("/v1/members/{member}", admission.admit(RequestClass.READING, this::member, "floor", "wait"));
    }

    static ObjectNode putProof(ObjectNode json, Seal seal, Encodable proof) {
        return json.put("height", seal.height())
                .put("time", Json.time(seal.timeMillis()))
                .put("proof", Json.base64(proof));
    }

    private void account(ApiCall call) throws InterruptedException {
        long number = call.pathNumber("number");
        call.grant().requireAccount(number);
        AccountReading reading =
                services.reads().fresh(call, left -> services.client().account(number, left), AccountReading::height);
        Account account = reading.account()
                .orElseThrow(() -> Problem.NOT_FOUND
                        .because("there is no account " + number)
                        .withAbsence(reading.proof(), call.grant()));
        int scale = scales.scaleOf(account.asset(), call.timeLeft());
        ObjectNode json = RecordJson.putInto(Json.object().put("number", number), account, scale);
        call.answer(putProof(json, reading.seal(), reading.proof()));
    }

    private void assets(ApiCall call) throws InterruptedException {
        List<Integer> members = call.queryNumber("member")
                .map(member -> List.of(services.memberNumbered(member)))
                .orElseGet(() -> IntStream.range(0, services.epoch().members().size())
                        .boxed()
                        .toList());
        List<RecordReading<Catalogue>> readings = services.reads()
                .fresh(
                        call,
                        left -> catalogues(members, left),
                        all -> heights(all).getMin());
        ObjectNode json = Json.object();
        ArrayNode all = json.putArray("assets");
        ArrayNode catalogues = json.putArray("catalogues");
        for (int index = 0; index < members.size(); index++) {
            RecordReading<Catalogue> reading = readings.get(index);
            ObjectNode catalogue = catalogues.addObject().put("member", members.get(index));
            ArrayNode own = catalogue.putArray("assets");
            reading.value().ifPresent(found -> found.assets().forEach(asset -> own.add(asset.toString())));
            all.addAll(own);
            putProof(catalogue, reading.seal(), reading.proof());
        }
        call.answer(json);
    }

    private CompletableFuture<List<RecordReading<Catalogue>>> catalogues(List<Integer> members, Duration timeout) {
        var asked = members.stream()
                .map(member -> services.client().catalogue(member, timeout))
                .toList();
        return CompletableFuture.completedFuture(
                asked.stream().map(CompletableFuture::join).toList());
    }

    private static LongSummaryStatistics heights(List<RecordReading<Catalogue>> readings) {
        return readings.stream().mapToLong(RecordReading::height).summaryStatistics();
    }

    private void asset(ApiCall call) throws InterruptedException {
        AssetId id = call.path("id", AssetId::parse);
        RecordReading<Asset> reading =
                services.reads().fresh(call, left -> services.client().asset(id, left), RecordReading::height);
        Asset asset = found(call, reading, "asset " + id);
        ObjectNode json = Json.object().put("id", id.toString()).setAll(OperationFields.of(asset.goods()));
        json.put("issuer", asset.issuer())
                .put("issued", Amounts.format(asset.issued(), asset.goods().scale()))
                .setAll(ConsentFields.of(asset));
        call.answer(putProof(json, reading.seal(), reading.proof()));
    }

    private void hold(ApiCall call) throws InterruptedException {
        HoldId id = call.path("id", HoldId::parse);
        RecordReading<Hold> reading =
                services.reads().fresh(call, left -> services.client().hold(id, left), RecordReading::height);
        Hold hold = found(call, reading, "hold " + id);
        Operation.PlaceHold terms = hold.terms();
        var _ = call.grant().requireNoOthersHold(reading.proof());
        AssetId asset = scales.assetOf(terms.from(), call.timeLeft());
        int scale = scales.scaleOf(asset, call.timeLeft());
        ObjectNode json = RecordJson.putInto(Json.object().put("id", id.toString()), hold, asset, scale);
        call.answer(putProof(json, reading.seal(), reading.proof()));
    }

    private void member(ApiCall call) throws InterruptedException {
        int number = services.memberNumbered(call.pathNumber("member"));
        RecordReading<MemberBook> reading =
                services.reads().fresh(call, left -> services.client().book(number, left), RecordReading::height);
        MemberBook book = found(call, reading, "book of member " + number);
        RecordLimits limits = services.epoch().capacity().limitsOf(number);
        Member member = services.epoch().members().get(number);
        ObjectNode json = Json.object()
                .put("member", number)
                .put("name", member.name())
                .put("key", member.clientKey().toString())
                .put("entries", book.entries())
                .put("accounts", book.accounts())
                .put("account_limit", limits.accounts())
                .put("holds", book.holds())
                .put("hold_limit", limits.holds())
                .put("next_account", book.nextAccount(services.epoch()));
        call.answer(putProof(json, reading.seal(), reading.proof()));
    }

    static <T extends RegisterRecord> T found(ApiCall call, RecordReading<T> reading, String name) {
        return reading.value()
                .orElseThrow(() -> Problem.NOT_FOUND
                        .because("the register has no " + name)
                        .withAbsence(reading.proof(), call.grant()));
    }
}
