package granary.gateway.api;

import granary.client.answer.Answer;
import granary.client.interbank.Route;
import granary.client.interbank.RouteFile;
import granary.client.interbank.RouteSigner;
import granary.client.interbank.RouteTable;
import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.Json;
import granary.gateway.http.MemoryCosts;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RequestFields;
import granary.gateway.http.RouteGroup;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import io.javalin.config.RoutesConfig;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;

/** The HTTP route by which a correspondent bank signs the second leg of other members' payments. It submits nothing. */
public record CorrespondentRoutes(
        GatewayServices services, Wallet wallet, RouteFile routeFile, RouteAllowances allowances)
        implements RouteGroup {
    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.post("/v1/routes/sign", admission.admit(RequestClass.ROUTING, this::sign, "wait"));
    }

    /** A refusal says that it is lasting, unless it rests on this replica's clock, keys or routes. */
    private void sign(ApiCall call) {
        try {
            checkAndSign(call);
        } catch (TradeException declined) {
            if (declined.isLocal() || declined.reason() == TradeException.Reason.UNANSWERED) {
                throw declined;
            }
            throw ErrorMapper.foreseen(declined).orElseThrow().with("lasting", BooleanNode.TRUE);
        }
    }

    private void checkAndSign(ApiCall call) {
        RequestFields fields = call.body(List.of("key", "bodies"));
        if (fields.list("bodies").size() > Authorisation.MAX_BODIES) {
            throw Problem.TOO_LARGE.because("one signature covers at most " + Authorisation.MAX_BODIES + " bodies");
        }
        call.holdWithBody(MemoryCosts.PROOF_BYTES * fields.list("bodies").size());
        List<TransactionBody> bodies = fields.list("bodies")
                .valueStream()
                .map(CorrespondentRoutes::body)
                .toList();
        ProofBundle proofBundle = services.proofBundle(call);
        var signer = new RouteSigner(
                routes(),
                routeFile::withdrawn,
                proofBundle,
                wallet,
                PublicKey.of(ApiCall.hex32("key", fields.text("key"))));
        var gate = new PaymentGate(services, call);
        var keys = new ArrayList<TransactionKey>();
        var payments = new HashMap<TransactionBody, PaymentGate.Admitted>();
        for (TransactionBody body : bodies) {
            Route route = signer.routeOf(body);
            call.grant().requireAccount(route.out());
            signer.admit(body, System.currentTimeMillis());
            BigDecimal amount = BigDecimal.valueOf(Route.paymentIn(body).amount(), proofBundle.scale(route.to()));
            payments.put(body, gate.admit(route.out(), route.to(), amount));
            keys.add(new TransactionKey(body.origin(), body.id(), body.hash()));
        }
        Signature signature = gate.charge(payments, () -> {
            log(call, keys);
            return signer.sign();
        });
        call.answer(Json.object().put("signature", HexFormat.of().formatHex(signature.encode())));
    }

    private void log(ApiCall call, List<TransactionKey> keys) {
        String caller = call.callerName();
        call.logRouteSignature(keys, lineBytes -> {
            if (!allowances.tryCharge(caller, keys, lineBytes, key -> runs(caller, key))) {
                throw Problem.OVER_QUOTA.because("this token has had too many payments signed that have not run."
                        + " It gets more as they do, and within five minutes");
            }
        });
    }

    /** The payer takes a refusal for the owner's decision, which a damaged file is not. */
    private RouteTable routes() {
        try {
            return routeFile.read();
        } catch (TradeException damaged) {
            throw new SignerUnavailableException(String.valueOf(damaged.getMessage()));
        }
    }

    /** A transaction that had run before it was shown here does not count. */
    private CompletableFuture<Boolean> runs(String caller, TransactionKey key) {
        long height = services.client().floor();
        long leftMillis = key.id().closesMillis(services.genesis().timing()) - System.currentTimeMillis();
        return services.outcomes()
                .tryAsk(caller, key, Duration.ofMillis(Math.max(0, leftMillis)))
                .orElseGet(() -> CompletableFuture.completedFuture(new Answer.Unknown(key)))
                .thenApply(answer -> answer instanceof Answer.Saved saved
                        && saved.receipt().key().equals(key)
                        && saved.receipt().height() > height);
    }

    private static TransactionBody body(JsonNode base64) {
        try {
            return LayoutReader.decode(
                    Base64.getDecoder().decode(base64.stringValueOpt().orElse("")), TransactionBody::read);
        } catch (MalformedException | IllegalArgumentException _) {
            throw Problem.BAD_REQUEST.because("each of 'bodies' must be a transaction's body, in base64");
        }
    }
}
