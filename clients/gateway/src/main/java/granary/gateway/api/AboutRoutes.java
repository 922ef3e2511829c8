package granary.gateway.api;

import granary.client.answer.RangeReading;
import granary.client.file.HandoverFile;
import granary.client.keys.KeyProgress;
import granary.client.keys.PaymentKeys;
import granary.client.trade.TradeException;
import granary.gateway.access.Revocations;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorCatalogue;
import granary.gateway.http.Json;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.gateway.keys.KeyReadiness;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.keys.KeyLog;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Seal;
import granary.runtime.disk.TimedFiles;
import granary.runtime.metrics.Exposition;
import granary.runtime.metrics.ProcessMetrics;
import granary.runtime.monitor.Release;
import io.javalin.config.RoutesConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP routes that describe the gateway: OpenAPI, readiness, health, metrics, genesis and the list of errors. */
public record AboutRoutes(
        GatewayServices services,
        Path genesisFile,
        TimedFiles files,
        Optional<Instant> certificateExpires,
        GatewayReadiness readiness,
        GatewayReadiness payerReadiness,
        StorageProbe storage,
        SigningProbe signing,
        KeyReadiness keys,
        Revocations revocations)
        implements RouteGroup {
    /** How long a probe waits for the other key logs, once that of requests is current. */
    private static final Duration REFRESH = Duration.ofSeconds(2);

    private static final Duration TIP_PAUSE = Duration.ofMillis(50);

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.get("/openapi.json", admission.admit(RequestClass.PUBLIC, AboutRoutes::description));
        routes.get("/ready", admission.admitProbe(this::ready));
        routes.get("/health", admission.admit(RequestClass.MONITORING, this::health));
        routes.get("/metrics", admission.admit(RequestClass.MONITORING, call -> metrics(call, admission)));
        routes.get("/v1/genesis", admission.admit(RequestClass.READING, this::genesis));
        routes.get("/v1/handovers", admission.admit(RequestClass.LISTING, this::handovers, "after"));
        routes.get("/v1/tip", admission.admit(RequestClass.READING, this::tip, "since", "wait"));
        routes.get("/v1/errors", admission.admit(RequestClass.PUBLIC, AboutRoutes::errors));
    }

    private static void description(ApiCall call) throws IOException {
        try (var file = AboutRoutes.class.getResourceAsStream("/granary/gateway/openapi.json")) {
            call.context().contentType("application/json").result(file.readAllBytes());
        }
    }

    /** After a halt, a log that no caller has needed would be asked again only at the end of its back-off. */
    private void refreshIdleLogs() {
        Supplier<Duration> timeLeft = PaymentKeys.within(REFRESH);
        for (KeyLog kind : KeyReadiness.NEEDED) {
            KeyProgress log = services.keys().of(kind).progress();
            if (!log.ready() && !log.awaitsUpgrade() && log.read() == log.size()) {
                var _ = services.keys().of(kind).view(timeLeft);
            }
        }
    }

    private void ready(ApiCall call) {
        CompletableFuture<Boolean> stored = storage.check()
                .completeOnTimeout(
                        false,
                        GatewayReadiness.ANSWER_WITHIN.minus(call.elapsed()).toNanos(),
                        TimeUnit.NANOSECONDS);
        CompletableFuture<Optional<String>> unsigned =
                signing.check(GatewayReadiness.ANSWER_WITHIN.minus(call.elapsed()));
        if (services.keys().of(KeyLog.REQUESTS).progress().ready()) {
            refreshIdleLogs();
        }
        Optional<String> obstacle = obstacleToPaying();
        if (obstacle.isPresent()) {
            throw unready(obstacle.get());
        } else if (!readiness
                .check(call.elapsed())
                .thenCombine(payerReadiness.check(call.elapsed()), Boolean::logicalAnd)
                .join()) {
            throw unready("the gateway cannot prove a fresh answer now");
        } else if (!stored.join()) {
            throw unready("too few storage nodes answer, so nothing can be paid");
        } else if (unsigned.join().isPresent()) {
            throw Problem.UNANSWERED.because(unsigned.join().orElseThrow());
        }
        call.answer(Json.object().put("ready", true));
    }

    /** The client may know the cause, such as that its key has been replaced. */
    private RuntimeException unready(String symptom) {
        return Problem.UNANSWERED.because(symptom
                + services.client()
                        .obstacle()
                        .or(services.payerClient()::obstacle)
                        .map(cause -> ". " + cause)
                        .orElse(""));
    }

    private Optional<String> obstacleToPaying() {
        return files.hanging()
                .map(kind -> "the disk with the " + kind + " hangs")
                .or(this::obstacleOfLedger);
    }

    private Optional<String> obstacleOfLedger() {
        KeyProgress progress = keys.progress();
        if (!progress.ready()) {
            return revocations.obstacle().or(() -> Optional.of(KeyReadiness.explain(progress)));
        }
        return services.reads().hasFloor()
                ? revocations.obstacle()
                : Optional.of("too few executors have answered since the gateway started");
    }

    private void health(ApiCall call) throws InterruptedException {
        call.requireStillAdmitted();
        Seal seal = presentSeal(call);
        KeyProgress progress = keys.progress();
        ObjectNode json = Json.object()
                .put("network", services.genesis().network().toString())
                .put("height", seal.height())
                .put("time", Json.time(seal.timeMillis()))
                .put("version", Release.VERSION)
                .put("protocol_version", services.epoch().version())
                .put("newest_protocol_version", ProtocolVersions.newest());
        json.putObject("keys")
                .put("ready", progress.ready())
                .put("awaits_upgrade", progress.awaitsUpgrade())
                .put("read", progress.read())
                .put("total", progress.size());
        call.answer(json);
    }

    private Seal presentSeal(ApiCall call) throws InterruptedException {
        return services.reads()
                .fresh(
                        call,
                        _ -> services.client().read(LeafRange.of(0), GatewayReadiness.TIMEOUT),
                        RangeReading::height)
                .seal();
    }

    private void metrics(ApiCall call, RequestAdmission admission) {
        call.grant().requireEveryAccount();
        var page = new Exposition();
        try {
            call.requireStillAdmitted();
        } catch (TradeException unconfirmed) {
            if (!storage.check()
                    .completeOnTimeout(false, REFRESH.toNanos(), TimeUnit.NANOSECONDS)
                    .join()) {
                throw unconfirmed;
            }
            // It is not cut off, so it must not look down. Anybody can learn this much from /ready.
            page.gauge("granary_gateway_ready", "0, since it cannot confirm any token.")
                    .sample(0);
            call.context().contentType(Exposition.CONTENT_TYPE).result(page.toString());
            return;
        }
        admission.addTo(page);
        KeyProgress progress = keys.progress();
        page.gauge(
                        "granary_gateway_ready",
                        "1 if it can pay, and its last check proved a fresh answer. Each scrape begins a check.")
                .sample(
                        obstacleToPaying().isEmpty()
                                        && readiness.wasReady()
                                        && payerReadiness.wasReady()
                                        && !storage.wasShort()
                                        && !signing.hasFailed()
                                ? 1
                                : 0);
        page.gauge("granary_gateway_keys_read", "Uses of the member's payment keys that its cache has.")
                .sample(progress.read());
        page.gauge("granary_gateway_keys_unread", "Uses of the member's payment keys that it has yet to read.")
                .sample(progress.size() - progress.read());
        var _ = readiness.check();
        var _ = payerReadiness.check();
        var _ = storage.check();
        var _ = signing.check(Duration.ZERO);
        page.gauge("granary_gateway_certificate_expiry_seconds", "When its TLS certificate expires, if it has one.");
        certificateExpires.ifPresent(time -> page.seconds(time.toEpochMilli()));
        page.counter(
                "granary_gateway_client_events_total", "Resends, fail-overs and checks by its client of the ledger.");
        SortedMap<String, Long> metrics = services.client().metrics();
        metrics.subMap("client.", "client/")
                .forEach((name, count) -> page.sample(count, "event", name.substring("client.".length())));
        page.counter(
                        "granary_gateway_own_lane_transactions_total",
                        "Transactions that its client dispersed itself, and not through the member's disperser.")
                .sample(metrics.getOrDefault("client.in_own_lane", 0L));
        page.gauge("granary_gateway_links", "Its client's links to nodes that are up.")
                .sample(metrics.getOrDefault("links", 0L));
        ProcessMetrics.addTo(page);
        call.context().contentType(Exposition.CONTENT_TYPE).result(page.toString());
    }

    private void genesis(ApiCall call) {
        call.context().contentType("application/json").result(TimedFiles.<byte[]>read("genesis", genesisFile, () -> {
            try {
                return Files.readAllBytes(genesisFile);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
    }

    /** Another replica may have shown the caller a proof of an epoch that this one has yet to hear of. */
    private void handovers(ApiCall call) throws InterruptedException {
        var _ = presentSeal(call);
        call.answer(
                HandoverFile.toJson(services.epoch(), call.queryNumber("after").orElse(0L)));
    }

    /** A seal of the first epoch has no header, so a caller needs this to know that the orderers have reached its time. */
    private void tip(ApiCall call) throws InterruptedException {
        long sinceMillis = call.queryNumber("since").orElse(0L);
        do {
            Optional<Tip> tip = services.client().tipSince(sinceMillis).join();
            if (tip.isPresent()) {
                call.answer(Json.object()
                        .put("header", Json.base64(tip.get().header().encode()))
                        .put(
                                "finalization",
                                Json.base64(Objects.requireNonNull(tip.get().finalization())
                                        .encode())));
                return;
            }
            Thread.sleep(TIP_PAUSE);
        } while (call.timeLeft().compareTo(TIP_PAUSE) > 0);
        throw Problem.UNANSWERED.because("no executor has shown a final block of that time");
    }

    private static void errors(ApiCall call) {
        ObjectNode json = Json.object();
        ArrayNode errors = json.putArray("errors");
        ErrorCatalogue.all().forEach(type -> errors.add(type.toJson()));
        call.answer(json);
    }
}
