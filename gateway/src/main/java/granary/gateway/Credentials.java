package granary.gateway;

import granary.client.sign.Wallet;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import java.nio.file.Path;

/**
 * Whom a gateway speaks for.
 *
 * @param member as which it connects, with {@code clientKey}
 * @param wallet all that it can sign with
 */
public record Credentials(Genesis genesis, Path genesisFile, int member, Signer clientKey, Wallet wallet) {}
