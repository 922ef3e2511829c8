package granary.gateway.api;

import granary.client.GranaryClient;
import granary.client.trade.ProofBundle;
import granary.gateway.access.DailyLimits;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Problem;
import granary.gateway.keys.KeyLogs;
import granary.gateway.keys.RequestKeys;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;

/**
 * The ledger client, the key logs and the other services that all HTTP routes share.
 *
 * @param member the member as which the gateway connects, with {@code clientKey}
 * @param payerClient reads payers' accounts, with a thread and links of its own, and so waits behind neither receipts nor callers' reads
 */
public record GatewayServices(
        ClientRuntime runtime,
        int member,
        Signer clientKey,
        GranaryClient client,
        GranaryClient payerClient,
        KeyLogs keys,
        RequestKeys requestKeys,
        Receipts receipts,
        FreshReads reads,
        OutcomeLookups outcomes,
        SignatureCharges charges) {
    public Genesis genesis() {
        return epoch().genesis();
    }

    /** The newest epoch that the gateway knows. */
    public Epoch epoch() {
        return client.epoch();
    }

    public Verifier verifier() {
        return client.verifier();
    }

    ProofBundle proofBundle(ApiCall call) {
        return forToken(ProofBundle.from(genesis(), client, call::timeLeft), call);
    }

    /** Returns a bundle that reads from the whole one, as far as the caller's token may. */
    ProofBundle forToken(ProofBundle whole, ApiCall call) {
        // An error about a return tells of the entry, so the token must be one that may read it.
        return new ProofBundle(
                genesis(),
                whole::epoch,
                key -> call.grant().requireNoOthersHold(whole.proofOf(key)),
                (account, sequence) -> {
                    call.grant().requireAccount(account.number());
                    return whole.entry(account, sequence);
                });
    }

    DailyLimits dailyLimits(ApiCall call) {
        return DailyLimits.of(call.caller().sha256(), call.grant(), genesis().timing());
    }

    int memberNumbered(long number) {
        if (number >= epoch().members().size()) {
            throw Problem.NOT_FOUND.because(
                    "the members are numbered 0 to " + (epoch().members().size() - 1));
        }
        return (int) number;
    }
}
