package granary.client.keys;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.keys.KeyLog;
import granary.runtime.SetupException;

/** A member, with the key that signs its claims, the secret that names them, and the one of its logs that they go to. */
public record Claimant(Genesis genesis, int member, Signer memberKey, PaymentSecret secret, KeyLog log) {
    public Claimant {
        if (!secret.isOf(genesis, member)) {
            throw new SetupException("that key or payment secret is not member %d's on this ledger".formatted(member));
        }
    }

    /** Creates the claimant of a founder that still has its founding key. */
    public Claimant(Genesis genesis, int member, Signer memberKey, KeyLog log) {
        this(genesis, member, memberKey, PaymentSecret.of(genesis, memberKey), log);
    }

    public Claimant in(KeyLog other) {
        return new Claimant(genesis, member, memberKey, secret, other);
    }

    /** Whether the member may have paid under release 0.2. One that a charter admitted has not. */
    public boolean predatesPaymentKeys() {
        return genesis.predatesPaymentKeys() && member < genesis.members().size();
    }
}
