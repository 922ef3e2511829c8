package granary.gateway.console;

import granary.client.answer.Answer;
import granary.gateway.api.GatewayServices;
import granary.gateway.api.TransactionRoutes;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RouteGroup;
import granary.gateway.watch.BlockOutline;
import granary.gateway.watch.ChainExplorer;
import granary.gateway.watch.LayerHealth;
import granary.gateway.watch.NetworkMonitor;
import granary.gateway.watch.OnDemandMonitor;
import granary.gateway.watch.TransactionJourney;
import granary.protocol.chain.BlockHeader;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.TransactionKey;
import io.javalin.config.RoutesConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;

/** The web console's read-only HTTP routes: the network's health, its blocks, and a transaction's journey. */
public record ConsoleRoutes(GatewayServices services, OnDemandMonitor onDemand) implements RouteGroup {
    /** Only the gateway's own files may run, load or be called, and no string can be made into markup or script. */
    private static final String CONTENT_POLICY = String.join(
            "; ",
            "default-src 'none'",
            "script-src 'self'",
            "style-src 'self'",
            "img-src 'self'",
            "font-src 'self'",
            "connect-src 'self'",
            "base-uri 'none'",
            "form-action 'none'",
            "frame-ancestors 'none'",
            "require-trusted-types-for 'script'",
            "trusted-types 'none'");

    private static final long USUAL_BLOCKS = 20;
    private static final long MAX_BLOCKS = 100;
    private static final Duration TIMEOUT_FOR_OUTCOME = Duration.ofSeconds(10);

    public ConsoleRoutes(GatewayServices services) {
        this(services, new OnDemandMonitor(services.runtime(), services.client()::directory, services.clientKey()));
    }

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.before(context ->
                context.header("Content-Security-Policy", CONTENT_POLICY).header("Referrer-Policy", "no-referrer"));
        routes.get("/v1/network", admission.admit(RequestClass.WATCHING, this::network));
        routes.get("/v1/blocks", admission.admit(RequestClass.WATCHING, this::blocks, "below", "limit"));
        routes.get("/v1/blocks/{height}", admission.admit(RequestClass.WATCHING, this::block));
        routes.get("/v1/blocks/{height}/batches/{index}", admission.admit(RequestClass.WATCHING, this::batch, "from"));
        routes.get(
                "/v1/transactions/{origin}/{id}/{bodyHash}/journey",
                admission.admit(RequestClass.WATCHING, this::journey));
    }

    private void network(ApiCall call) throws InterruptedException {
        NetworkMonitor monitor = onDemand.monitor();
        List<LayerHealth> layers = monitor.layers();
        call.answer(new NetworkJson(monitor.epoch()).of(layers, monitor.chain()));
        // The floor is raised after the answer is built, since its seal may be newer than any read before. The answer
        // has not been sent yet.
        monitor.chain().newestSeal().ifPresent(shown -> services.reads().shown(shown.seal()));
    }

    private void blocks(ApiCall call) throws InterruptedException, TimeoutException {
        long limit = call.queryNumber("limit").orElse(USUAL_BLOCKS);
        if (limit < 1 || limit > MAX_BLOCKS) {
            throw Problem.BAD_REQUEST.because("'limit' must be 1 to " + MAX_BLOCKS);
        }
        NetworkMonitor monitor = onDemand.monitor();
        List<BlockOutline> blocks =
                monitor.explorer().outlines(call.queryNumber("below").orElse(Long.MAX_VALUE), (int) limit);
        call.answer(json(monitor, blocks.stream().map(BlockOutline::header).toList())
                .blocks(blocks));
    }

    private void block(ApiCall call) throws InterruptedException, TimeoutException {
        NetworkMonitor monitor = onDemand.monitor();
        ChainExplorer.FinalBlock block = namedBlock(call, monitor);
        call.answer(json(monitor, List.of(block.block().header())).block(block));
    }

    private void batch(ApiCall call) throws InterruptedException, TimeoutException {
        NetworkMonitor monitor = onDemand.monitor();
        ChainExplorer.FinalBlock block = namedBlock(call, monitor);
        long index = call.pathNumber("index");
        if (index >= block.certified().size()) {
            throw Problem.NOT_FOUND.because(
                    "that block has " + block.certified().size() + " batches, numbered from 0");
        }
        call.answer(json(monitor, List.of())
                .transactions(
                        monitor.explorer().batch(block, (int) index),
                        call.queryNumber("from").orElse(0L)));
    }

    private void journey(ApiCall call) throws InterruptedException, TimeoutException {
        Receipt receipt = receipt(call, TransactionRoutes.keyIn(call));
        services.reads().shown(receipt.seal());
        NetworkMonitor monitor = onDemand.monitor();
        TransactionJourney journey = monitor.explorer().journey(receipt);
        call.answer(json(monitor, List.of(journey.block().block().header())).journey(journey));
    }

    private Receipt receipt(ApiCall call, TransactionKey key) {
        return switch (services.outcomes().ask(call, key, TIMEOUT_FOR_OUTCOME).join()) {
            case Answer.Saved saved when saved.receipt().key().equals(key) -> saved.receipt();
            case Answer.Unknown _ -> throw Problem.UNANSWERED.because("no executor has shown a result for it yet");
            case Answer.Saved _, Answer.Expired _, Answer.Invalid _ ->
                throw Problem.NOT_FOUND.because("it was never ordered within its window, so it has no journey");
        };
    }

    private static ChainExplorer.FinalBlock namedBlock(ApiCall call, NetworkMonitor monitor)
            throws InterruptedException, TimeoutException {
        long height = call.pathNumber("height");
        return monitor.explorer()
                .block(height)
                .orElseThrow(() -> Problem.NOT_FOUND.because("the blocks known to be final are 1 to "
                        + monitor.chain().finalHeight()));
    }

    private ChainJson json(NetworkMonitor monitor, List<BlockHeader> shown)
            throws InterruptedException, TimeoutException {
        return new ChainJson(
                monitor.epoch(), monitor.chain(), monitor.explorer().leadersOf(monitor.epoch(), shown));
    }
}
