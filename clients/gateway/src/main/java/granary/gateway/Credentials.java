package granary.gateway;

import granary.client.interbank.RouteFile;
import granary.client.keys.Claimant;
import granary.client.keys.PaymentSecret;
import granary.client.sign.Wallet;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.keys.KeyLog;
import java.nio.file.Path;

/**
 * The network, the member and the keys with which a gateway acts.
 *
 * @param member the member as which the gateway connects, with {@code clientKey}
 * @param wallet all the keys with which the gateway can sign
 * @param routes the routes by which the gateway pays into other banks' money, and lets others pay
 */
public record Credentials(
        Genesis genesis,
        Path genesisFile,
        int member,
        Signer clientKey,
        PaymentSecret secret,
        Wallet wallet,
        RouteFile routes) {
    public Credentials {
        wallet = new ReadableKeys(wallet);
    }

    Claimant claimant() {
        return new Claimant(genesis, member, clientKey, secret, KeyLog.REQUESTS);
    }
}
