package granary.gateway.api;

import granary.backoffice.iso20022.Camt053;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.PaymentHistory;
import granary.backoffice.iso20022.StatementZone;
import granary.backoffice.iso20022.XmlDocument;
import granary.client.FeedPosition;
import granary.client.answer.AccountReading;
import granary.client.answer.StatementAnswer;
import granary.client.answer.StatementSize;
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
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP routes for the ledger's history: a member's feed, and an account's statement and receipts. */
public record HistoryRoutes(GatewayServices services, AssetScaleCache scales, Supplier<IbanTable> ibans)
        implements RouteGroup {
    private static final int MAX_STATEMENT_ENTRIES = 25_000;

    /** A page never splits a block, so it may have this many entries if one block made them all. */
    private static final int MAX_BLOCK_ENTRIES = 1 << 17;

    /** What such a page takes at most. Its entries become JSON only as they are written. */
    private static final long MAX_BLOCK_BYTES = 256 << 20;

    /** A later page ends earlier than its period, so this keeps the bound from which the period has its zone. */
    private static final String PERIOD_END = "period_end";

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
                        PERIOD_END,
                        "limit",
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

    private void stream(ApiCall call) throws InterruptedException {
        call.grant().requireEveryAccount();
        int member = services.memberNumbered(call.pathNumber("member"));
        var position = new FeedPosition(FeedStream.cursorOf(call, ApiCall::number));
        new FeedStream(call, services.reads()).run(() -> {
            // A stream never says that there is no more, so an old page only delays it.
            FeedPage page = position.read(cursor -> services.client()
                    .atFloor()
                    .feed(member, cursor, FeedStream.WAIT_FOR_NEWS, FeedStream.PAGE_TIMEOUT)
                    .join());
            return new FeedStream.Page(
                    position.cursor(),
                    page.nextCursor(),
                    page.size(),
                    () -> toJson(page, () -> FeedStream.PAGE_TIMEOUT),
                    () -> position.pass(page.entries()));
        });
    }

    private void statement(ApiCall call) throws InterruptedException {
        long number = call.pathNumber("number");
        call.grant().requireAccount(number);
        long toMillis = call.query("to").map(time -> boundMillis("to", time)).orElse(Long.MAX_VALUE);
        long beginningMillis = Math.min(services.genesis().createdMillis(), toMillis - 1);
        long fromMillis =
                call.query("from").map(time -> boundMillis("from", time)).orElse(beginningMillis);
        String format = call.choice("format", "json", "csv", "camt.053");
        if (fromMillis < 0 || fromMillis >= toMillis) {
            throw Problem.BAD_REQUEST.because("'from' must lie after 1970, and before 'to'");
        }
        // The gateway's clock may be slow, and the ledger's time is old after a halt.
        long sealedMillis = requireExists(call, number).proof().seal().timeMillis();
        if (fromMillis > Math.max(sealedMillis + 1, System.currentTimeMillis())) {
            throw Problem.BAD_REQUEST.because("'from' must not lie in the future");
        }
        call.query(PERIOD_END).ifPresent(time -> boundMillis(PERIOD_END, time));
        AccountStatement statement = statement(call, number, fromMillis, toMillis, call.queryNumber("limit"));
        boolean hasNext = statement.fromMillis() > fromMillis;
        if (format.equals("camt.053")) {
            Optional<String> end = call.query(PERIOD_END).or(() -> call.query("to"));
            StatementZone zone = StatementZone.of(call.query("from"), end);
            Optional<Long> limit = Optional.of((long) PaymentHistory.PAGE_ENTRIES);
            var history = new PaymentHistory(
                    services.genesis().timing(),
                    (from, to) -> PaymentHistory.Page.of(statement(call, number, from, to, limit)));
            XmlDocument page =
                    Camt053.of(statement, history, services.epoch(), ibans.get(), zone, System.currentTimeMillis());
            if (hasNext) {
                call.linkToNext(
                        zone instanceof StatementZone.Known known
                                ? Map.of("from", known.bound(fromMillis), "to", known.bound(statement.fromMillis()))
                                : Map.of("to", Json.time(statement.fromMillis()), PERIOD_END, end.orElseThrow()));
            }
            call.streamXml(page);
            return;
        }
        if (hasNext) {
            call.linkToNext(Map.of("from", Json.time(fromMillis), "to", Json.time(statement.fromMillis())));
        }
        var file = new StatementFile(statement);
        if (format.equals("csv")) {
            call.stream("text/csv; charset=utf-8", out -> file.writeCsv(call.carriedUpTo(services.epoch()), out));
        } else {
            call.share()
                    .hold(Math.min(
                            MAX_BLOCK_BYTES,
                            MemoryCosts.ENTRY_BYTES * statement.entries().size()));
            call.stream("application/json", out -> file.writeJson(call.carriedUpTo(services.epoch()), out));
        }
    }

    private static long boundMillis(String name, String text) {
        try {
            return StatementFile.boundMillis(
                    OffsetDateTime.from(StatementZone.parseBound(text)).toInstant());
        } catch (DateTimeException | ArithmeticException _) {
            throw Problem.BAD_REQUEST.because("'" + name + "' must be a time such as 2027-09-30T14:00:00Z");
        }
    }

    private AccountStatement statement(ApiCall call, long number, long fromMillis, long toMillis, Optional<Long> limit)
            throws InterruptedException {
        if (limit.isPresent() && (limit.get() < 1 || limit.get() > MAX_STATEMENT_ENTRIES)) {
            throw Problem.BAD_REQUEST.because("'limit' must be 1 to " + MAX_STATEMENT_ENTRIES);
        }
        int pageEntries = limit.map(Long::intValue).orElse(Integer.MAX_VALUE);
        IntFunction<StatementAnswer> ofAtMost = most -> services.client()
                .statement(number, fromMillis, toMillis, new StatementSize(pageEntries, most), call.timeLeft())
                .join();
        StatementAnswer answer = ofAtMost.apply(MAX_STATEMENT_ENTRIES);
        if (limit.isPresent() && answer instanceof StatementAnswer.TooLong) {
            call.share().hold(MAX_BLOCK_BYTES);
            answer = ofAtMost.apply(MAX_BLOCK_ENTRIES);
        }
        if (answer instanceof StatementAnswer.Proven(AccountStatement statement)) {
            return statement;
        }
        throw Problem.TOO_LARGE.because(
                limit.isPresent()
                        ? "one block made more than %d of the entries: use the command line"
                                .formatted(MAX_BLOCK_ENTRIES)
                        : "the period has more than %d entries: give a 'limit', and follow each page's Link header"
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
        return toJson(entry, asset, scales.scaleOf(asset, timeLeft.get()));
    }

    static ObjectNode toJson(Entry entry, AssetId asset, int scale) {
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
        entry.returned().ifPresent(payment -> json.put("returns", payment.toString()));
        return Json.putKey(json, entry.transaction()).put("step", entry.step()).put("reference", entry.reference());
    }
}
