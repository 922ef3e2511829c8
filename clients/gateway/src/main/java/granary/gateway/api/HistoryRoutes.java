package granary.gateway.api;

import granary.backoffice.iso20022.Camt053;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.StatementZone;
import granary.client.FeedPosition;
import granary.client.answer.AccountReading;
import granary.client.answer.StatementAnswer;
import granary.client.file.PaymentFile;
import granary.client.file.StatementFile;
import granary.client.trade.Amounts;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Json;
import granary.gateway.http.MemoryCosts;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.protocol.state.Entry;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.AssetId;
import io.javalin.config.RoutesConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP routes for the ledger's history: a member's feed, and an account's statement and receipts. */
public record HistoryRoutes(GatewayServices services, AssetScaleCache scales, Supplier<IbanTable> ibans)
        implements RouteGroup {
    private static final int MAX_STATEMENT_ENTRIES = 25_000;
    private static final Duration WAIT_FOR_NEWS = Duration.ofSeconds(2);
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.get(
                "/v1/members/{member}/entries",
                admission.admit(RequestClass.LISTING, this::entries, "cursor", "floor", "wait"));
        routes.get("/v1/members/{member}/feed", admission.admit(RequestClass.STREAMING, this::stream, "cursor"));
        routes.get(
                "/v1/accounts/{number}/statement",
                admission.admit(
                        RequestClass.STATEMENTS,
                        this::statement,
                        "from",
                        "to",
                        "format",
                        "floor",
                        "wait",
                        ApiCall.HANDOVERS));
        routes.get(
                "/v1/accounts/{number}/receipts/{sequence}",
                admission.admit(RequestClass.STATEMENTS, this::receipt, "floor", "wait", ApiCall.HANDOVERS));
    }

    private void entries(ApiCall call) throws InterruptedException {
        call.grant().requireEveryAccount();
        int member = services.memberNumbered(call.pathNumber("member"));
        long cursor = call.queryNumber("cursor").orElse(0L);
        FeedPage page = services.reads()
                .fresh(
                        call,
                        left -> services.client().feed(member, cursor, Duration.ZERO, left),
                        found -> found.seal().height());
        call.answer(toJson(page, call::timeLeft));
    }

    /**
     * Streams a feed as server-sent events, with backpressure: the next page is not requested until the last has been
     * written. So a slow reader holds one page and loses nothing, and the server's idle timeout drops a reader that has
     * stopped. The stream ends when its token expires or is revoked.
     */
    private void stream(ApiCall call) throws InterruptedException {
        call.grant().requireEveryAccount();
        int member = services.memberNumbered(call.pathNumber("member"));
        long cursor = Optional.ofNullable(call.context().header("Last-Event-ID"))
                .map(id -> ApiCall.number("Last-Event-ID", id))
                .or(() -> call.queryNumber("cursor"))
                .orElse(0L);
        services.reads().awaitOwnFloor(call::timeLeft);
        call.context().contentType("text/event-stream").header("X-Accel-Buffering", "no");
        try {
            OutputStream out = call.context().res().getOutputStream();
            write(out, "retry: " + PAUSE.toMillis());

            var position = new FeedPosition(cursor);
            try {
                while (call.isStillAdmitted()) {
                    relay(call, out, member, position);
                }
            } catch (FeedPosition.GivenUpException e) {
                // This id is no cursor, so a reader that reconnects by itself is refused.
                write(
                        out,
                        "event: given-up\nid: given-up\ndata: " + Json.object().put("detail", e.getMessage()));
            }
        } catch (IOException _) {
            // The reader has gone, which is how most streams end.
            call.cutOff();
        }
    }

    /** Always writes something, since only a write finds out that the reader has gone. */
    private void relay(ApiCall call, OutputStream out, int member, FeedPosition position)
            throws IOException, InterruptedException {
        var keepAlive = new KeepAlive(LONGEST_SILENCE, () -> write(out, ": waiting for the ledger"));
        try {
            // A stream never says that there is no more, so an old page only delays it.
            FeedPage page = keepAlive.during(() -> position.read(cursor -> services.client()
                    .atFloor()
                    .feed(member, cursor, WAIT_FOR_NEWS, PAGE_TIMEOUT)
                    .join()));
            if (page.size() == 0) {
                write(out, ": nothing new");
                return;
            }
            if (!call.share().tryHold(2 * MemoryCosts.ENTRY_BYTES * page.size())) {
                write(out, ": this caller has its share of the memory");
                Thread.sleep(PAUSE);
                return;
            }
            ObjectNode json = keepAlive.during(() -> toJson(page, () -> PAGE_TIMEOUT));
            write(out, "event: entries\nid: " + page.nextCursor() + "\ndata: " + json);
            position.pass(page.entries());
        } catch (CompletionException _) {
            write(out, ": the ledger has not answered");
            Thread.sleep(PAUSE);
        } finally {
            call.share().hold(0);
        }
    }

    private void statement(ApiCall call) throws InterruptedException {
        long number = call.pathNumber("number");
        call.grant().requireAccount(number);
        long toMillis = call.query("to")
                .map(time -> ApiCall.millis("to", time, StatementFile::boundMillis))
                .orElse(Long.MAX_VALUE);
        long beginningMillis = Math.min(services.genesis().createdMillis(), toMillis - 1);
        long fromMillis = call.query("from")
                .map(time -> ApiCall.millis("from", time, StatementFile::boundMillis))
                .orElse(beginningMillis);
        String format = call.choice("format", "json", "csv", "camt.053");
        if (fromMillis < 0 || fromMillis >= toMillis) {
            throw Problem.BAD_REQUEST.because("'from' must lie after 1970, and before 'to'");
        }
        // The gateway's clock may be slow, and the ledger's time is old after a halt.
        long sealedMillis = requireExists(call, number).proof().seal().timeMillis();
        if (fromMillis > Math.max(sealedMillis + 1, System.currentTimeMillis())) {
            throw Problem.BAD_REQUEST.because("'from' must not lie in the future");
        }
        AccountStatement statement = statement(call, number, fromMillis, toMillis);
        if (format.equals("camt.053")) {
            StatementZone zone = StatementZone.of(call.query("from"), call.query("to"));
            call.streamXml(Camt053.of(statement, services.epoch(), ibans.get(), zone, System.currentTimeMillis()));
            return;
        }
        var file = new StatementFile(statement);
        if (format.equals("csv")) {
            call.stream("text/csv; charset=utf-8", out -> file.writeCsv(call.carriedUpTo(services.epoch()), out));
        } else {
            call.share().hold(MemoryCosts.ENTRY_BYTES * statement.entries().size());
            call.stream("application/json", out -> file.writeJson(call.carriedUpTo(services.epoch()), out));
        }
    }

    private AccountStatement statement(ApiCall call, long number, long fromMillis, long toMillis)
            throws InterruptedException {
        if (services.client()
                        .statement(number, fromMillis, toMillis, MAX_STATEMENT_ENTRIES, call.timeLeft())
                        .join()
                instanceof StatementAnswer.Proven(AccountStatement statement)) {
            return statement;
        }
        throw Problem.TOO_LARGE.because(
                "the period has more than %d entries: ask for shorter ones, or use the command line"
                        .formatted(MAX_STATEMENT_ENTRIES));
    }

    private void receipt(ApiCall call) throws InterruptedException {
        long number = call.pathNumber("number");
        long sequence = call.pathNumber("sequence");
        call.grant().requireAccount(number);
        var _ = requireExists(call, number);
        PaymentFile file = PaymentFile.fetch(services.client(), number, sequence, call::timeLeft)
                .orElseThrow(() ->
                        Problem.NOT_FOUND.because("account %d has no entry of a transaction with the sequence number %d"
                                .formatted(number, sequence)));
        call.context()
                .contentType("application/json")
                .result(file.toJson(call.carriedUpTo(services.epoch())).getBytes(StandardCharsets.UTF_8));
    }

    /**
     * Throws unless the account exists. The read also raises the client's floor to the caller's, if the ledger has
     * reached it.
     */
    private AccountReading requireExists(ApiCall call, long number) throws InterruptedException {
        AccountReading account =
                services.reads().fresh(call, left -> services.client().account(number, left), AccountReading::height);
        if (account.account().isEmpty()) {
            throw Problem.NOT_FOUND.because("there is no account " + number).withAbsence(account.proof(), call.grant());
        }
        return account;
    }

    private ObjectNode toJson(FeedPage page, Supplier<Duration> timeLeft) {
        ObjectNode json = Json.object()
                .put("member", page.member())
                .put("cursor", page.cursor())
                .put("next_cursor", page.nextCursor())
                .put("more", page.hasMore());
        var _ = scales.assetsOf(page.entries().stream().map(Entry::account).toList(), timeLeft);
        ArrayNode entries = json.putArray("entries");
        page.entries().forEach(entry -> entries.add(toJson(entry, timeLeft)));
        return StateRoutes.putProof(json, page.seal(), page);
    }

    private ObjectNode toJson(Entry entry, Supplier<Duration> timeLeft) {
        AssetId asset = scales.assetOf(entry.account(), timeLeft.get());
        int scale = scales.scaleOf(asset, timeLeft.get());
        ObjectNode json = Json.object()
                .put("sequence", entry.sequence())
                .put("account", entry.account())
                .put("kind", entry.kind().toString())
                .put("asset", asset.toString())
                .put("amount", Amounts.format(entry.amount(), scale))
                .put("held_amount", Amounts.format(entry.heldAmount(), scale))
                .put("balance", Amounts.format(entry.balance(), scale))
                .put("held", Amounts.format(entry.held(), scale))
                .put("height", entry.height())
                .put("time", Json.time(entry.timeMillis()));
        if (entry.counterparty() != Entry.NOBODY) {
            json.put("counterparty", entry.counterparty());
        }
        return Json.putKey(json, entry.transaction()).put("step", entry.step()).put("reference", entry.reference());
    }

    private static void write(OutputStream out, String event) throws IOException {
        out.write((event + "\n\n").getBytes(StandardCharsets.UTF_8));
        out.flush();
    }
}
