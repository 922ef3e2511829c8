package granary.gateway.api;

import granary.client.GranaryClient;
import granary.client.journal.Journal;
import granary.client.trade.Dossier;
import granary.gateway.http.Call;
import granary.gateway.http.Problem;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.verify.Verifier;
import granary.runtime.ClientRuntime;

/**
 * What routes work with.
 *
 * @param member as which the gateway connects, with {@code clientKey}
 */
public record Services(
        Verifier verifier,
        ClientRuntime runtime,
        int member,
        Signer clientKey,
        GranaryClient client,
        Journal journal,
        Reads reads) {
    public Genesis genesis() {
        return verifier.genesis();
    }

    Dossier dossier(Call call) {
        return Dossier.from(genesis(), client, call.timeLeft());
    }

    int memberNumbered(long number) {
        if (number >= genesis().members().size()) {
            throw Problem.NOT_FOUND.because(
                    "the members are numbered 0 to " + (genesis().members().size() - 1));
        }
        return (int) number;
    }
}
