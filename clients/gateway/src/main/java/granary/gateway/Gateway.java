package granary.gateway;

import granary.backoffice.files.FileLog;
import granary.backoffice.iso20022.IbanFile;
import granary.backoffice.iso20022.IbanTable;
import granary.client.GranaryClient;
import granary.client.file.HandoverFile;
import granary.client.keys.KeyLedger;
import granary.files.settings.HostAndPort;
import granary.gateway.access.AccessLog;
import granary.gateway.access.Authenticator;
import granary.gateway.access.DiskReserve;
import granary.gateway.access.OperatorToken;
import granary.gateway.access.RevocationKeeper;
import granary.gateway.access.Revocations;
import granary.gateway.api.AboutRoutes;
import granary.gateway.api.AccountCache;
import granary.gateway.api.AssetFeedRoutes;
import granary.gateway.api.AssetScaleCache;
import granary.gateway.api.CorrespondentRoutes;
import granary.gateway.api.DraftOutcomeRoutes;
import granary.gateway.api.DraftRoutes;
import granary.gateway.api.FreshReads;
import granary.gateway.api.GatewayReadiness;
import granary.gateway.api.GatewayServices;
import granary.gateway.api.HistoryRoutes;
import granary.gateway.api.KeyRoutes;
import granary.gateway.api.ListRoutes;
import granary.gateway.api.OutcomeLookups;
import granary.gateway.api.PaymentFileRoutes;
import granary.gateway.api.PaymentRoutes;
import granary.gateway.api.Receipts;
import granary.gateway.api.RouteAllowances;
import granary.gateway.api.RunRoutes;
import granary.gateway.api.SignatureCharges;
import granary.gateway.api.SigningProbe;
import granary.gateway.api.StateRoutes;
import granary.gateway.api.StorageProbe;
import granary.gateway.api.TokenRoutes;
import granary.gateway.api.TransactionRoutes;
import granary.gateway.console.ConsoleRoutes;
import granary.gateway.http.ConnectionTable;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.HeaderRules;
import granary.gateway.http.OriginPolicy;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RouteGroup;
import granary.gateway.keys.KeyLogs;
import granary.gateway.keys.KeyReadiness;
import granary.gateway.keys.RequestKeys;
import granary.gateway.watch.TransactionArchive;
import granary.protocol.genesis.Layer;
import granary.protocol.keys.KeyLog;
import granary.runtime.ClientRuntime;
import granary.runtime.DirectorySource;
import granary.runtime.SetupException;
import granary.runtime.disk.TimedFiles;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.HandlerType;
import io.javalin.http.staticfiles.Location;
import io.javalin.router.Endpoint;
import io.javalin.util.JavalinException;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;

/**
 * A member's running HTTP gateway to the ledger. It needs no orderly shutdown, because a kill at any moment loses
 * nothing that it has told a caller.
 */
public final class Gateway implements AutoCloseable {
    private static final int MAX_CONNECTIONS = ConnectionTable.USUAL_LIMIT;

    private static final int MAX_BEING_SET_UP = 512;

    /** Linux doubles this. Left to itself, it takes megabytes of answers for each caller that reads none of them. */
    private static final int SEND_BUFFER_BYTES = 128 << 10;

    private static final String CONSOLE = "/granary/gateway/console";

    private final KeyLogs keys;
    private final ClientRuntime runtime = new ClientRuntime(2);
    private final ErrorMapper errors = new ErrorMapper();
    private final AccessLog accessLog;
    private final TimedFiles files;
    private final Javalin server;
    private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();
    private final ExecutorService chores = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("gateway-chore").factory());
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    private interface Chore {
        void run() throws InterruptedException;
    }

    private Gateway(
            GatewayConfig config,
            Credentials credentials,
            Optional<TlsIdentity> tls,
            int maxConnections,
            Function<GranaryClient, KeyLedger> keyLedger) {
        OperatorToken operator = GatewayData.operatorToken(config);
        DirectorySource directory = config.directorySource(credentials.genesis(), credentials.genesisFile());
        var client = GranaryClient.connect(runtime, directory, credentials.member(), credentials.clientKey());
        var payerClient = GranaryClient.connect(
                runtime,
                DirectorySource.of(client.directory()),
                credentials.member(),
                credentials.clientKey(),
                node -> node.layer() == Layer.EXECUTION);
        var _ = CompletableFuture.anyOf(client.ended(), payerClient.ended(), errors.broken())
                .exceptionally(failure -> {
                    closed.completeExceptionally(failure);
                    return null;
                });
        keys = new KeyLogs(config.keyCache(), keyLedger.apply(client), credentials.claimant());
        var revocations = new Revocations(keys.of(KeyLog.TOKENS), keys.secret());
        var keyReadiness = new KeyReadiness(log -> keys.of(log).progress(), System::nanoTime);
        var lookups = new OutcomeLookups(client::outcome, credentials.genesis().timing(), InstantSource.system());
        var services = new GatewayServices(
                runtime,
                credentials.member(),
                credentials.clientKey(),
                client,
                payerClient,
                keys,
                new RequestKeys(keys.of(KeyLog.REQUESTS), keys.secret()),
                new Receipts(
                        client,
                        new TransactionArchive(runtime, client::directory, credentials.clientKey()),
                        credentials.member()),
                new FreshReads(client),
                lookups,
                new SignatureCharges(keys, client, lookups, background));
        var connections = new ConnectionTable(maxConnections);
        accessLog = new AccessLog(config.accessLog(), AccessLog.MAX_FILE_BYTES);
        var authenticator = new Authenticator(operator, config.tokens(), revocations, config.withoutToken());
        files = authenticator.files();
        var admission = new RequestAdmission(
                authenticator,
                new OriginPolicy(config.names(), config.origins()),
                connections,
                accessLog,
                DiskReserve.of(config.data()),
                () -> HandoverFile.charsIn(client.epoch()));
        server = Javalin.create(javalin -> {
            configure(javalin);
            errors.addTo(javalin, keyReadiness::retryAfter);
            javalin.jetty.addConnector((jetty, http) -> connector(jetty, http, config.listen(), tls, connections));
            admission.addTo(javalin);
            routes(services, credentials, config, tls, keyReadiness, revocations)
                    .forEach(routes -> routes.addTo(javalin.routes, admission));
        });
        // Left to itself, Javalin answers HEAD on any GET route with 200, and calls nothing.
        endpoints()
                .filter(endpoint -> endpoint.method.equals(HandlerType.GET))
                .toList()
                .forEach(endpoint -> server.unsafe.routes.head(endpoint.path, endpoint.handler));
        begin(() -> services.reads().findFloor(keys.of(KeyLog.TOKENS)));
        begin(new RevocationKeeper(config.tokens(), operator, revocations, files)::run);
    }

    /** Returns once the gateway listens. Throws a {@link SetupException} if it cannot. */
    public static Gateway start(GatewayConfig config, Credentials credentials) {
        return start(config, credentials, MAX_CONNECTIONS, KeyLedger::of);
    }

    static Gateway start(
            GatewayConfig config,
            Credentials credentials,
            int maxConnections,
            Function<GranaryClient, KeyLedger> keyLedger) {
        config.requirePrivateTransport();
        var _ = IbanTable.read(config.ibans());
        Optional<TlsIdentity> tls = config.tls().map(TlsIdentity::read);
        var gateway = new Gateway(config, credentials, tls, maxConnections, keyLedger);
        HostAndPort listen = config.listen();
        try {
            gateway.server.start();
        } catch (JavalinException e) {
            gateway.close();
            throw new SetupException("cannot listen at " + listen + ": " + e.getMessage(), e);
        }
        return gateway;
    }

    public int port() {
        return server.port();
    }

    /** Blocks until the gateway is closed. Throws if a client has {@linkplain GranaryClient#ended stopped} by itself, or Java has failed. */
    public void awaitEnd() {
        closed.join();
    }

    /** Requests in progress are cut off, and their callers retry. */
    @Override
    public synchronized void close() {
        errors.beginStopping();
        background.shutdownNow();
        chores.shutdownNow();
        runtime.close();
        keys.close();
        server.stop();
        accessLog.close();
        closed.complete(null);
    }

    /** Lists the routes that are served, each in the form {@code GET /health}. HEAD goes with every GET. */
    List<String> served() {
        return endpoints()
                .filter(endpoint -> endpoint.method.isHttpMethod() && !endpoint.method.equals(HandlerType.HEAD))
                .map(endpoint ->
                        endpoint.method + " " + endpoint.path.replace('<', '{').replace('>', '}'))
                .toList();
    }

    private void begin(Chore chore) {
        chores.execute(() -> {
            try {
                chore.run();
            } catch (InterruptedException _) {
                // Only close() interrupts.
            } catch (Error e) {
                closed.completeExceptionally(e);
            }
        });
    }

    private Stream<Endpoint> endpoints() {
        return server.unsafe.internalRouter.allHttpHandlers().stream().map(parsed -> parsed.endpoint);
    }

    private List<RouteGroup> routes(
            GatewayServices services,
            Credentials credentials,
            GatewayConfig config,
            Optional<TlsIdentity> tls,
            KeyReadiness keyReadiness,
            Revocations revocations) {
        var accounts = new AccountCache(services.client());
        var scales = new AssetScaleCache(services.client(), accounts);

        var ibanFile = new IbanFile(config.ibans());
        Supplier<IbanTable> ibans = () -> TimedFiles.read("IBANs", ibanFile, ibanFile::read);
        return List.of(
                new AboutRoutes(
                        services,
                        credentials.genesisFile(),
                        files,
                        tls.map(TlsIdentity::expires),
                        new GatewayReadiness(services.client()),
                        new GatewayReadiness(services.payerClient()),
                        StorageProbe.of(services),
                        new SigningProbe(
                                services.clientKey(),
                                () -> !DiskReserve.of(config.data()).isUsedUp() && accessLog.takesSignatures()),
                        keyReadiness,
                        revocations),
                new PaymentRoutes(services, credentials.wallet(), scales, credentials.routes()),
                new KeyRoutes(services),
                new CorrespondentRoutes(
                        services,
                        credentials.wallet(),
                        credentials.routes(),
                        new RouteAllowances(InstantSource.system())),
                new PaymentFileRoutes(
                        services,
                        credentials.wallet(),
                        ibans,
                        credentials.routes(),
                        new FileLog(keys.of(KeyLog.FILES))),
                new DraftRoutes(services, credentials.wallet()),
                new DraftOutcomeRoutes(services, credentials.wallet()),
                new TransactionRoutes(services),
                new RunRoutes(services),
                new TokenRoutes(services),
                new ConsoleRoutes(services),
                new StateRoutes(services, scales),
                new ListRoutes(services, scales),
                new AssetFeedRoutes(services, scales),
                new HistoryRoutes(services, scales, ibans));
    }

    private static ServerConnector connector(
            Server jetty,
            HttpConfiguration http,
            HostAndPort listen,
            Optional<TlsIdentity> tls,
            ConnectionTable connections) {
        HeaderRules.applyTo(http);
        var plain = new HttpConnectionFactory(http);
        ServerConnector connector = tls.map(identity -> connections.connector(jetty, identity.wrapping(plain), plain))
                .orElseGet(() -> connections.connector(jetty, plain));
        connector.setHost(listen.host());
        connector.setPort(listen.port());
        // With the usual queue of 50, a burst of connections costs some callers a second or more.
        connector.setAcceptQueueSize(MAX_CONNECTIONS);
        connector.setAcceptedSendBufferSize(SEND_BUFFER_BYTES);
        // The table sees a socket only once it has been set up, and a flood can be accepted faster than that.
        jetty.addBean(new NetworkConnectionLimit(MAX_CONNECTIONS + MAX_BEING_SET_UP, connector));
        return connector;
    }

    private static void configure(JavalinConfig javalin) {
        javalin.startup.showJavalinBanner = false;
        javalin.startup.showOldJavalinVersionWarning = false;
        javalin.startup.startupWatcherEnabled = false;
        javalin.concurrency.useVirtualThreads = true;
        javalin.http.prefer405over404 = true;
        javalin.http.compressionStrategy = CompressionStrategy.NONE;
        javalin.staticFiles.add(console -> {
            console.directory = CONSOLE;
            console.location = Location.CLASSPATH;
        });
    }
}
