package granary.gateway.api;

import granary.client.interbank.PaymentRouter;
import granary.client.interbank.RouteFile;
import granary.client.sign.Wallet;
import granary.gateway.http.ApiCall;
import granary.protocol.genesis.Genesis;

/** The keys and the routes with which the gateway signs payments. */
record SigningMeans(
        GatewayServices services,
        Wallet wallet,
        AssetScaleCache scales,
        PayerReader payers,
        RouteFile routes,
        ScatteredEntries entries) {
    Genesis genesis() {
        return services.genesis();
    }

    PaymentRouter router(ApiCall call) {
        return new PaymentRouter(routes.read(), services.proofBundle(call), wallet);
    }
}
