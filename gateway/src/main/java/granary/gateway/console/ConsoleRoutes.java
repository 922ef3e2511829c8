package granary.gateway.console;

import granary.client.Answer;
import granary.gateway.api.Services;
import granary.gateway.api.TransactionRoutes;
import granary.gateway.http.Call;
import granary.gateway.http.Door;
import granary.gateway.http.Lane;
import granary.gateway.http.Problem;
import granary.gateway.http.Routes;
import granary.gateway.watch.BlockOutline;
import granary.gateway.watch.Inspector;
import granary.gateway.watch.LayerHealth;
import granary.gateway.watch.Lookout;
import granary.gateway.watch.Vigil;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.TransactionKey;
import io.javalin.config.RoutesConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;

/** The network, its blocks, and a transaction's journey. */
public record ConsoleRoutes(Services services, Lookout lookout) implements Routes {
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
    private static final Duration PATIENCE_FOR_OUTCOME = Duration.ofSeconds(10);

    public ConsoleRoutes(Services services) {
        this(services, new Lookout(services.runtime(), services.verifier(), services.clientKey()));
    }

    @Override
    public void addTo(RoutesConfig routes, Door door) {
        routes.before(context ->
                context.header("Content-Security-Policy", CONTENT_POLICY).header("Referrer-Policy", "no-referrer"));
        routes.get("/v1/network", door.admit(Lane.WATCHING, this::network));
        routes.get("/v1/blocks", door.admit(Lane.WATCHING, this::blocks, "below", "limit"));
        routes.get("/v1/blocks/{height}", door.admit(Lane.WATCHING, this::block));
        routes.get("/v1/blocks/{height}/batches/{index}", door.admit(Lane.WATCHING, this::batch, "from"));
        routes.get("/v1/transactions/{origin}/{id}/{bodyHash}/journey", door.admit(Lane.WATCHING, this::journey));
    }

    private void network(Call call) throws InterruptedException {
        Vigil vigil = lookout.vigil();
        List<LayerHealth> layers = vigil.layers();
        call.answer(new NetworkJson(services.genesis()).of(layers, vigil.chain()));
        // After the answer is made, since the seal in it may be newer than any read before. It has not left yet.
        vigil.chain()
                .newestSeal()
                .ifPresent(shown -> services.reads().shown(shown.seal().height()));
    }

    private void blocks(Call call) throws InterruptedException, TimeoutException {
        long limit = call.queryNumber("limit").orElse(USUAL_BLOCKS);
        if (limit < 1 || limit > MAX_BLOCKS) {
            throw Problem.BAD_REQUEST.because("'limit' must be 1 to " + MAX_BLOCKS);
        }
        Vigil vigil = lookout.vigil();
        List<BlockOutline> blocks =
                vigil.inspector().outlines(call.queryNumber("below").orElse(Long.MAX_VALUE), (int) limit);
        call.answer(json(vigil).blocks(blocks));
    }

    private void block(Call call) throws InterruptedException, TimeoutException {
        Vigil vigil = lookout.vigil();
        call.answer(json(vigil).block(namedBlock(call, vigil)));
    }

    private void batch(Call call) throws InterruptedException, TimeoutException {
        Vigil vigil = lookout.vigil();
        Inspector.FinalBlock block = namedBlock(call, vigil);
        long index = call.pathNumber("index");
        if (index >= block.certified().size()) {
            throw Problem.NOT_FOUND.because(
                    "that block has " + block.certified().size() + " batches, numbered from 0");
        }
        call.answer(json(vigil)
                .transactions(
                        vigil.inspector().batch(block, (int) index),
                        call.queryNumber("from").orElse(0L)));
    }

    private void journey(Call call) throws InterruptedException, TimeoutException {
        Receipt receipt = receipt(TransactionRoutes.keyIn(call));
        services.reads().shown(receipt.seal().height());
        Vigil vigil = lookout.vigil();
        call.answer(json(vigil).journey(vigil.inspector().journey(receipt)));
    }

    private Receipt receipt(TransactionKey key) {
        return switch (services.client().outcome(key, PATIENCE_FOR_OUTCOME).join()) {
            case Answer.Saved saved when saved.receipt().key().equals(key) -> saved.receipt();
            case Answer.Unknown _ -> throw Problem.UNANSWERED.because("no executor has shown a result for it yet");
            case Answer.Saved _, Answer.Expired _, Answer.Invalid _ ->
                throw Problem.NOT_FOUND.because("it was never ordered within its window, so it has no journey");
        };
    }

    private static Inspector.FinalBlock namedBlock(Call call, Vigil vigil)
            throws InterruptedException, TimeoutException {
        long height = call.pathNumber("height");
        return vigil.inspector()
                .block(height)
                .orElseThrow(() -> Problem.NOT_FOUND.because(
                        "the blocks known to be final are 1 to " + vigil.chain().finalHeight()));
    }

    private ChainJson json(Vigil vigil) {
        return new ChainJson(services.genesis(), vigil.chain());
    }
}
