package granary.client.keys;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.keys.KeyLog;

/** A member, with the key that signs its claims, and the one of its logs that they go to. */
public record Claimant(Genesis genesis, int member, Signer memberKey, KeyLog log) {}
