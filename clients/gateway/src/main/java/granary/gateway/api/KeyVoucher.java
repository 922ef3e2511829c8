package granary.gateway.api;

import granary.client.keys.TimedSigning;
import granary.gateway.http.ApiCall;
import granary.gateway.http.IdempotencyKey;
import granary.gateway.keys.KeyOutcome;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Signable;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/**
 * Signs, with the member's key, that an outcome is an idempotency key's. The ledger knows that key only by a hash under
 * the member's secret, so a receipt alone cannot show it to a caller that distrusts whatever lies between them.
 */
final class KeyVoucher {
    static final String PARAMETER = "voucher";

    private final GatewayServices services;
    private final ApiCall call;
    private final Supplier<IdempotencyKey> key;
    private final boolean isWanted;

    private record Vouched(int member, String key, String outcome, Hash bodyHash) implements Signable {
        @Override
        public Kind statementKind() {
            return Kind.KEY_VOUCHER;
        }

        @Override
        public void write(LayoutWriter out) {
            out.u16(member).text(key).text(outcome).put(bodyHash);
        }
    }

    KeyVoucher(GatewayServices services, ApiCall call, Supplier<IdempotencyKey> key) {
        this.services = services;
        this.call = call;
        this.key = key;
        isWanted = call.choice(PARAMETER, "false", "true").equals("true");
    }

    /** Adds the voucher to the JSON of the key's outcome, if the caller has asked for it and the outcome is final. */
    ObjectNode addTo(ObjectNode json, KeyOutcome outcome) {
        if (isWanted && !(outcome instanceof KeyOutcome.Unknown)) {
            byte[] statement = services.genesis()
                    .bytesToSign(new Vouched(
                            services.member(),
                            key.get().text(),
                            json.get("outcome").stringValue(),
                            outcome.key().map(TransactionKey::bodyHash).orElse(Hash.ZERO)));
            Signature signature =
                    TimedSigning.within(services.clientKey(), call::timeLeft).sign(statement);
            call.logSignatures(List.of());
            json.putObject(PARAMETER)
                    .put("member", services.member())
                    .put("epoch", services.epoch().number())
                    .put("signature", signature.toString());
        }
        return json;
    }
}
